! As finalize_in_job.cpp. With an argument, rank 1 calls MPI_Finalize alone.
program finalize_in_job
  use landfall
  use mpi
  implicit none
  type(lf_job) :: job
  integer :: copy, error

  call MPI_Init(error)
  call lf_join_mpi(MPI_COMM_WORLD, job)
  call MPI_Comm_dup(MPI_COMM_SELF, copy, error)
  call MPI_Comm_free(copy, error)
  if (command_argument_count() == 0 .or. lf_rank(job) == 1) call MPI_Finalize(error)
  call lf_barrier(lf_world(job))
  call lf_leave(job)
  print '(a)', 'has left'
end program
