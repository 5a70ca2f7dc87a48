! Flushes the unit of errors before a stop.
module landfall2_flush_units
  use, intrinsic :: iso_c_binding, only: c_ptr
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  private
  public :: flush_errors

contains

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
