! An MPI program that hands one exchange to Landfall. The communicator numbers the ranks backwards,
! to show that they keep its numbers. With mpi_f08, pass communicator%mpi_val.
!   mpifort with_mpi.f90 $(pkg-config --cflags --libs landfall) -o with_mpi
!   mpirun -np 4 ./with_mpi
program with_mpi
  use mpi
  use landfall
  implicit none
  type(lf_job) :: job
  integer, pointer, contiguous :: numbers(:)
  integer :: backwards, rank, ranks, source, wrong, error

  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, rank, error)
  call mpi_comm_split(MPI_COMM_WORLD, 0, -rank, backwards, error)
  call mpi_comm_rank(backwards, rank, error)

  call lf_join_mpi(backwards, job)
  ranks = lf_size(job)
  call lf_allocate(job, numbers, ranks)
  call lf_allgather(lf_world(job), rank, numbers)
  wrong = count(numbers /= [(source, source = 0, ranks - 1)])
  call lf_leave(job)

  call mpi_allreduce(MPI_IN_PLACE, wrong, 1, MPI_INTEGER, MPI_SUM, backwards, error)
  if (rank == 0) print "(i0, a, i0, a)", ranks, " ranks, ", wrong, " wrong"
  call mpi_comm_free(backwards, error)
  call mpi_finalize(error)
  if (wrong /= 0) stop 1
end program
