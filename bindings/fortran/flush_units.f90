! Flushes the units of NEWUNIT before a checkpoint, which gfortran's flush of all units leaves out.
! They are found by their files: trying negative numbers crashes on those of past internal writes.
module landfall_flush_units
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: flush_units

  interface
    subroutine visit_output_files(visit) bind(c, name="lf_fortran_visit_output_files")
      import
      type(c_funptr), value :: visit
    end subroutine
  end interface

contains

  subroutine flush_units()
    call visit_output_files(c_funloc(flush_file))
  end subroutine

  subroutine flush_file(letters, length) bind(c, name="lf_fortran_flush_file")
    integer(c_size_t), value :: length
    character(kind=c_char), intent(in) :: letters(length)
    character(length) :: path
    integer :: unit, error

    inquire (file=transfer(letters, path), number=unit, iostat=error)
    if (error == 0 .and. unit /= -1) flush (unit, iostat=error)
  end subroutine
end module
