! Errors, in the manner of Fortran's own statements: through stat= if it is there, or else a stop.
module landfall2_status
  use landfall2_c_api
  implicit none
  private
  public :: lf_error, lf_last_error, lf_is_agreed, conclude, rejected

  type :: lf_error
    integer :: status = LF_OK
    integer :: rank = -1, node = -1  ! At fault, or -1.
    integer(c_int64_t) :: step = 0
    character(:), allocatable :: message
  end type

contains

  ! This thread's latest failure.
  type(lf_error) function lf_last_error() result(error)
    type(c_error), pointer :: last
    character(kind=c_char), pointer :: text(:)

    call c_f_pointer(c_last_error(), last)
    call c_f_pointer(last%message, text, [c_strlen(last%message)])
    error%status = last%status
    error%rank = last%rank
    error%node = last%node
    error%step = last%step
    allocate (character(size(text)) :: error%message)
    error%message = transfer(text, error%message)
  end function

  ! Whether the error ended the job with a verdict that a majority of its nodes agreed on.
  pure logical function lf_is_agreed(error)
    type(lf_error), intent(in) :: error
    character(:, c_char), allocatable, target :: text

    text = c_null_char
    if (allocated(error%message)) text = error%message // c_null_char
    lf_is_agreed = c_is_agreed(c_error(error%status, error%rank, error%node, error%step, c_loc(text))) /= 0
  end function

  subroutine conclude(name, status, stat)
    character(*), intent(in) :: name
    integer(c_int), intent(in) :: status
    integer, intent(out), optional :: stat

    if (present(stat)) then
      stat = status
    else if (status /= LF_OK) then
      call stop_with(name, lf_last_error())
    end if
  end subroutine

  subroutine stop_with(name, error)
    character(*), intent(in) :: name
    type(lf_error), intent(in) :: error
    interface
      subroutine prepare_stop(message) bind(c, name="lf_fortran_prepare_stop")
        import
        character(kind=c_char), intent(in) :: message(*)
      end subroutine
    end interface

    call prepare_stop("landfall: " // name // ": " // error%message // c_null_char)
    stop 1, quiet=.true.
  end subroutine

  integer(c_int) function rejected(complaint)
    character(*), intent(in) :: complaint

    rejected = c_fail(LF_INVALID_ARGUMENT, complaint // c_null_char)
  end function
end module
