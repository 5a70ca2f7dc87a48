! Flushes the standard units: that of errors before a stop, and the log at a checkpoint.
module landfall2_flush_units
  use, intrinsic :: iso_c_binding, only: c_funloc, c_funptr, c_null_funptr, c_null_ptr, c_ptr
  use, intrinsic :: iso_fortran_env, only: error_unit, output_unit
  implicit none
  private
  public :: flush_errors, offer_flush_of_log

  interface
    subroutine c_offer(write, inquire, flush) bind(c, name="lf_offer_fortran_calls")
      import
      type(c_funptr), value :: write, inquire, flush
    end subroutine
  end interface

contains

  ! A thread's start routine, for stop.c.
  type(c_ptr) function flush_errors(unused) bind(c, name="lf_fortran_flush_errors")
    type(c_ptr), value :: unused

    call flush_if_open(error_unit)
    flush_errors = unused
  end function

  ! The library itself finds only a libgfortran that shows its symbols.
  subroutine offer_flush_of_log()
    call c_offer(c_null_funptr, c_null_funptr, c_funloc(flush_log))
  end subroutine

  subroutine flush_log(unused) bind(c, name="")
    type(c_ptr), value :: unused

    call flush_if_open(output_unit)
    unused = c_null_ptr
  end subroutine

  recursive subroutine flush_if_open(unit)
    integer, intent(in) :: unit
    logical :: is_open
    integer :: error

    inquire (unit, opened=is_open, iostat=error)
    if (error == 0 .and. is_open) flush (unit, iostat=error)
  end subroutine
end module
