! A model that a coupler loads, runs and unloads.
subroutine run_model(communicator) bind(c)
  use landfall
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: communicator
  type(lf_job) :: job

  call lf_join_mpi(communicator, job)
  call lf_leave(job)
end subroutine
