! As pending_send.cpp. With arguments, threads take turns in MPI. With one, the program gives a hook.
module sending
  use mpi
  implicit none
  integer :: request = MPI_REQUEST_NULL
contains
  subroutine test_request()
    logical :: done
    integer :: error
    call MPI_Test(request, done, MPI_STATUS_IGNORE, error)
  end subroutine
end module

program pending_send
  use landfall
  use sending
  implicit none
  type(lf_job) :: job
  integer, asynchronous :: halo(2**20)
  integer :: comm, level, error
  logical :: takes_turns

  takes_turns = command_argument_count() > 0
  call MPI_Init_thread(merge(MPI_THREAD_SERIALIZED, MPI_THREAD_FUNNELED, takes_turns), level, error)
  call MPI_Comm_dup(MPI_COMM_WORLD, comm, error)
  call lf_join_mpi(comm, job)
  call MPI_Comm_free(comm, error)
  if (command_argument_count() == 1) call lf_while_waiting(job, test_request)
  halo = lf_rank(job)
  if (lf_rank(job) == 0) then
    call MPI_Isend(halo, size(halo), MPI_INTEGER, 1, 0, MPI_COMM_WORLD, request, error)
  else if (lf_rank(job) == 1) then
    call MPI_Recv(halo, size(halo), MPI_INTEGER, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    print '(i0, a)', count(halo /= 0), ' wrong'
  end if
  call lf_barrier(lf_world(job))
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  if (.not. takes_turns) then
    call MPI_Ibarrier(MPI_COMM_WORLD, request, error)
    if (lf_rank(job) /= 0) call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call lf_barrier(lf_world(job))
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end if
  call lf_leave(job)
  call MPI_Finalize(error)
end program
