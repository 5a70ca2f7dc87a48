! The library flushes all units at a checkpoint, through libgfortran's INQUIRE and FLUSH. Using both
! here brings them into a program that links libgfortran statically.
module landfall_flush_units
  use, intrinsic :: iso_fortran_env, only: error_unit
  implicit none
  private
  public :: flush_units

contains

  subroutine flush_units()
    logical :: is_open
    integer :: error

    inquire (error_unit, opened=is_open, iostat=error)
    if (error == 0 .and. is_open) flush (error_unit, iostat=error)
  end subroutine
end module
