! The library flushes all units at a checkpoint, through libgfortran's INQUIRE and FLUSH. Naming both
! here brings them into a program that links libgfortran statically.
module landfall_flush_units
  use, intrinsic :: iso_c_binding, only: c_null_ptr, c_ptr
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  private
  public :: link_flush

contains

  subroutine link_flush()
    ! To run them would hang in the list of a WRITE to that unit.
    logical, volatile, save :: is_run = .false.
    type(c_ptr) :: none

    if (is_run) none = flush_errors(c_null_ptr)
  end subroutine

  ! A thread's start routine, for stop.c.
  type(c_ptr) function flush_errors(unused) bind(c, name="lf_fortran_flush_errors")
    type(c_ptr), value :: unused
    logical :: is_open
    integer :: error

    inquire (error_unit, opened=is_open, iostat=error)
    if (error == 0 .and. is_open) flush (error_unit, iostat=error)
    flush_errors = unused
  end function
end module
