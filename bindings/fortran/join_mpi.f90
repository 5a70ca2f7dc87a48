! Joins through an MPI communicator. MPI's Fortran calls are the same in every implementation, and
! only its constants differ. This module uses none, so one object serves whichever MPI is linked.
module landfall_join_mpi
  use landfall_c_api
  use landfall_status
  use landfall_job
  implicit none
  private
  public :: lf_join_mpi

  ! The PMPI_ names, which liblandfall_mpi and profilers do not see.
  external :: pmpi_initialized, pmpi_finalized, pmpi_comm_test_inter, pmpi_comm_rank
  external :: pmpi_comm_size, pmpi_type_create_f90_integer, pmpi_allgatherv

contains

  ! Collective over the communicator, which is used only during the call. Ranks keep their numbers.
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
    integer :: rank, ranks, error

    call pmpi_initialized(started, error)
    call pmpi_finalized(finished, error)
    if (finished .or. .not. started) then
      status = rejected("call it between MPI_Init and MPI_Finalize")
      return
    end if
    inter = .false.
    call pmpi_comm_test_inter(communicator, inter, error)
    if (error /= 0 .or. inter) then
      status = rejected("communicator is no intra-communicator")
      return
    end if
    call pmpi_comm_rank(communicator, rank, error)
    call pmpi_comm_size(communicator, ranks, error)
    status = c_join_with(c_bootstrap(rank, ranks, c_funloc(gather_bytes), c_loc(communicator)), &
      job%handle)
  end function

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
