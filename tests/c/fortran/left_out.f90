! The rank that MPI_Comm_split leaves out is refused, and the others join.
program left_out
  use mpi
  use landfall
  implicit none
  type(lf_job) :: job
  integer :: me, workers, stat, error

  call mpi_init(error)
  call mpi_comm_rank(MPI_COMM_WORLD, me, error)
  call mpi_comm_split(MPI_COMM_WORLD, merge(MPI_UNDEFINED, 0, me == 0), me, workers, error)
  call lf_join_mpi(workers, job, stat)
  if (stat /= merge(LF_INVALID_ARGUMENT, LF_OK, me == 0)) error stop "a wrong status"
  if (stat == LF_OK) call lf_leave(job)
  call mpi_finalize(error)
end program
