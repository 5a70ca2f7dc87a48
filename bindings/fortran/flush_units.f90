! The library flushes all units at a checkpoint, through libgfortran's INQUIRE and FLUSH. Naming both
! here brings them into a program that links libgfortran statically.
module landfall_flush_units
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  private
  public :: link_flush

contains

  subroutine link_flush()
    ! To run them would hang in the list of a WRITE to that unit.
    logical, volatile, save :: is_run = .false.
    logical :: is_open
    integer :: error

    if (.not. is_run) return
    inquire (error_unit, opened=is_open, iostat=error)
    if (error == 0 .and. is_open) flush (error_unit, iostat=error)
  end subroutine
end module
