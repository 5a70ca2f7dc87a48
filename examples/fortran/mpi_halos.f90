! Waves on a ring. MPI exchanges the halos, and Landfall keeps the checkpoints, so the model outlives
! the loss of a rank or a node and prints the same result. Kill one of its ranks to see that.
!
!   mpifort mpi_halos.f90 $(pkg-config --cflags --libs landfall) -o mpi_halos
!   landfall run --nodes 4 --ranks-per-node 2 --max-restarts 3 -- ./mpi_halos [STEPS]
program mpi_halos
  use, intrinsic :: iso_fortran_env, only: int64, output_unit
  use mpi
  use landfall
  implicit none
  integer, parameter :: cells = 1000, checkpoint_every = 10
  type(lf_job) :: job
  double precision, target :: height(0:cells + 1), speed(cells)
  integer(int64) :: own_bits, bits
  character(12) :: argument
  integer :: rank, ranks, left, right, step, steps, cell, error, name_length

  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
  call mpi_comm_size(MPI_COMM_WORLD, ranks, error)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  steps = 20000
  call get_command_argument(1, argument)
  if (argument /= "") read (argument, *) steps

  height = [(sin(0.01d0*(rank*cells + cell)), cell = 0, cells + 1)]
  speed = 0
  step = 0
  call lf_join_mpi(MPI_COMM_WORLD, job)
  call get_environment_variable("LANDFALL_JOB", length=name_length)
  if (name_length == 0) call lf_set_name(job, "mpi_halos")
  call lf_restore(job, step, [lf_array(height), lf_array(speed)])
  call say("begins after step")

  do while (step < steps)
    call shift(height(cells), right, height(0), left)
    call shift(height(1), left, height(cells + 1), right)
    speed = speed + 0.25d0*(height(:cells - 1) - 2*height(1:cells) + height(2:))
    height(1:cells) = height(1:cells) + speed
    step = step + 1
    if (mod(step, checkpoint_every) /= 0) cycle
    call lf_checkpoint(job, step, [lf_array(height), lf_array(speed)])
    call say("saved step")
  end do

  own_bits = iparity(transfer(height(1:cells), [0_int64]))
  call mpi_reduce(own_bits, bits, 1, MPI_INTEGER8, MPI_BXOR, 0, MPI_COMM_WORLD, error)
  if (rank == 0) print "(a, i0, a, z16.16)", "result of ", ranks, " ranks: ", bits
  call lf_leave(job)
  call mpi_finalize(error)

contains

  subroutine shift(edge, destination, halo, source)
    double precision, intent(in) :: edge
    double precision, intent(out) :: halo
    integer, intent(in) :: destination, source
    call mpi_sendrecv(edge, 1, MPI_DOUBLE_PRECISION, destination, 0, halo, 1, MPI_DOUBLE_PRECISION, &
      source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
  end subroutine

  subroutine say(words)
    character(*), intent(in) :: words
    if (rank == 0) print "(a, 1x, i0)", words, step
    flush (output_unit)
  end subroutine
end program
