! Joins through an MPI communicator. MPI's Fortran calls are the same in every implementation, and
! only its handles differ. This module takes none from a header, so one object serves whichever MPI is linked.
module landfall2_join_mpi
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  implicit none
  private
  public :: lf_join_mpi

  ! The PMPI_ names, which liblandfall_mpi and profilers do not see.
  external :: pmpi_initialized, pmpi_finalized, pmpi_comm_test_inter, pmpi_comm_rank
  external :: pmpi_comm_size, pmpi_type_create_f90_integer, pmpi_allgatherv
  external :: pmpi_comm_get_parent, pmpi_query_thread, pmpi_is_thread_main, pmpi_test
  external :: pmpi_grequest_start, pmpi_grequest_complete, pmpi_request_free
  external :: pmpi_comm_create_keyval, pmpi_comm_set_attr, pmpi_comm_free_keyval

  integer, parameter :: thread_serialized = 2, thread_multiple = 3
  ! MPI_COMM_NULL and MPI_COMM_SELF in Open MPI, in MPICH and its kin, and in MPI 5's standard ABI.
  integer, parameter :: nulls(*) = [2, int(z'04000000'), int(z'100')]
  integer, parameter :: selves(*) = [1, int(z'44000001'), int(z'102')]

  interface
    integer(c_int) function others_are_parked() bind(c, name="lf_other_threads_are_parked")
      import :: c_int
    end function

    integer(c_intptr_t) function next_job() bind(c, name="lf_mpi_next_job")
      import :: c_intptr_t
    end function

    subroutine keep_loaded(address) bind(c, name="lf_mpi_keep_loaded")
      import :: c_funptr
      type(c_funptr), value :: address
    end subroutine

    ! Only MPI calls these two, so their arguments are left out.
    subroutine on_finalize() bind(c, name="lf_mpi_fortran_finalizes")
    end subroutine

    subroutine copy_nothing() bind(c, name="lf_mpi_fortran_copies_nothing")
    end subroutine
  end interface

contains

  ! Collective over the communicator, which is used only during the call. Ranks keep their numbers.
  ! The job keeps MPI moving while it waits, until lf_while_waiting gives it another hook.
  subroutine lf_join_mpi(communicator, job, stat)
    integer, intent(in), target :: communicator
    type(lf_job), intent(out) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_join_mpi", join(communicator, job), stat)
  end subroutine

  integer(c_int) function join(communicator, job) result(status)
    integer, intent(in), target :: communicator
    type(lf_job), intent(out) :: job
    logical :: started, finished, inter
    integer :: rank, ranks, parent, error

    call pmpi_initialized(started, error)
    call pmpi_finalized(finished, error)
    if (finished .or. .not. started) then
      status = rejected("call it between MPI_Init and MPI_Finalize")
      return
    end if
    ! MPI_COMM_NULL is fatal to any call. It is the parent of a process that was not spawned.
    call pmpi_comm_get_parent(parent, error)
    inter = communicator == parent
    if (.not. inter) call pmpi_comm_test_inter(communicator, inter, error)
    if (error /= 0 .or. inter) then
      status = rejected("communicator is MPI_COMM_NULL, or no intra-communicator")
      return
    end if
    call pmpi_comm_rank(communicator, rank, error)
    call pmpi_comm_size(communicator, ranks, error)
    if (any(nulls == parent)) call watch_finalize(sum(selves, mask=nulls == parent))
    status = c_join_with(c_bootstrap(rank, ranks, c_funloc(gather_bytes), c_loc(communicator)), &
      job%handle)
    if (status == LF_OK) status = c_while_waiting(job%handle, c_funloc(progress), c_null_ptr)
  end function

  ! As lf_mpi_watch_finalize in landfall/mpi_progress.h.
  subroutine watch_finalize(self)
    integer, intent(in) :: self
    integer :: key, error

    call keep_loaded(c_funloc(pmpi_comm_create_keyval))
    call pmpi_comm_create_keyval(copy_nothing, on_finalize, key, 0_c_intptr_t, error)
    if (error /= 0) return
    call pmpi_comm_set_attr(self, key, next_job(), error)
    call pmpi_comm_free_keyval(key, error)
  end subroutine

  ! As lf_mpi_progress in landfall/mpi_progress.h, which needs the header of the program's MPI.
  subroutine progress(context) bind(c, name="lf_fortran_mpi_progress")
    type(c_ptr), value :: context
    logical :: finished, may_call, done
    integer :: level, unfinished, status(32), error

    call pmpi_finalized(finished, error)
    if (finished) return
    call pmpi_query_thread(level, error)
    call pmpi_is_thread_main(may_call, error)
    if (level == thread_serialized) may_call = others_are_parked() /= 0
    if (level == thread_multiple .or. may_call) then
      call pmpi_grequest_start(never_called, free_nothing, never_called, &
        transfer(context, 0_c_intptr_t), unfinished, error)
      if (error /= 0) return
      call pmpi_test(unfinished, done, status, error)
      call pmpi_grequest_complete(unfinished, error)
      call pmpi_request_free(unfinished, error)
    end if
  end subroutine

  subroutine free_nothing(state, error)
    integer(c_intptr_t), intent(in) :: state
    integer, intent(out) :: error

    error = int(state)  ! Which is 0, as MPI_SUCCESS is.
  end subroutine

  ! Nobody asks for the status of that request, or cancels it.
  subroutine never_called()
    error stop "landfall: MPI has queried or cancelled a request of lf_join_mpi"
  end subroutine

  integer(c_int) function gather_bytes(communicator, mine, all, bytes, offsets) &
    bind(c, name="lf_fortran_gather_bytes") result(status)
    integer(c_int), intent(in) :: communicator, bytes(0:*), offsets(*)
    integer(c_int8_t), intent(in) :: mine(*)
    integer(c_int8_t), intent(inout) :: all(*)
    integer :: byte, rank, error

    call pmpi_comm_rank(communicator, rank, error)
    call pmpi_type_create_f90_integer(range(mine), byte, error)
    if (error == 0) then
      call pmpi_allgatherv(mine, bytes(rank), byte, all, bytes, offsets, byte, communicator, error)
    end if
    status = LF_OK
    if (error /= 0) status = c_fail(LF_STARTUP, "MPI_Allgatherv returned an error" // c_null_char)
  end function
end module
