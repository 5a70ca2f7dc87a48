! Where a unit stands, and how it gets to the end of a file that has changed under it.
module landfall2_reopen
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  private
  public :: is_at_end, reopen

contains

  logical function is_at_end(unit)
    integer, intent(in) :: unit
    character(16) :: access, position
    integer(int64) :: size, next

    inquire (unit, access=access, position=position, size=size)
    is_at_end = position == "APPEND" .or. size == 0
    if (access /= "STREAM") return
    inquire (unit, pos=next)
    is_at_end = next == size + 1
  end function

  ! The runtime keeps a file's length for itself, and only an OPEN renews that.
  subroutine reopen(unit, path, position, error, message)
    integer, intent(in) :: unit
    character(*), intent(in) :: path, position
    integer, intent(out) :: error
    character(*), intent(inout) :: message
    character(24) :: access, action, asynchronous, blank, convert, decimal, delim, encoding, form, pad, &
      round, sign
    integer(int64) :: recl
    logical :: has_recl

    ! CONVERT is no standard, but a model that has it must keep it.
    inquire (unit, access=access, action=action, asynchronous=asynchronous, blank=blank, convert=convert, &
      decimal=decimal, delim=delim, encoding=encoding, form=form, pad=pad, recl=recl, round=round, sign=sign)
    has_recl = access == "SEQUENTIAL" .and. recl < 2**30
    if (encoding /= "UTF-8") encoding = "DEFAULT"
    if (round == "UNSPECIFIED") round = "PROCESSOR_DEFINED"

    ! An OPEN alone would leave an asynchronous unit with two threads.
    close (unit, iostat=error, iomsg=message)
    if (error == 0 .and. unit < 0) call regain(unit, error, message)
    if (error /= 0) return
    if (form == "FORMATTED" .and. has_recl) then
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, encoding=encoding, recl=recl, iostat=error, iomsg=message)
    else if (form == "FORMATTED") then
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, encoding=encoding, iostat=error, iomsg=message)
    else if (has_recl) then
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, convert=convert, recl=recl, iostat=error, iomsg=message)
    else
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, convert=convert, iostat=error, iomsg=message)
    end if
    if (error /= 0 .or. form /= "FORMATTED") return
    open (unit, blank=blank, decimal=decimal, pad=pad, round=round, sign=sign, iostat=error, iomsg=message)
    ! gfortran reports NONE for the default too, under which a namelist has quotes.
    if (error == 0 .and. delim /= "NONE") open (unit, delim=delim, iostat=error, iomsg=message)
  end subroutine

  ! OPEN takes a negative number only while it is connected, so this draws until NEWUNIT gives it.
  recursive subroutine regain(unit, error, message)
    integer, intent(in) :: unit
    integer, intent(out) :: error
    character(*), intent(inout) :: message
    integer :: drawn

    open (newunit=drawn, status="scratch", access="stream", iostat=error, iomsg=message)
    if (error /= 0 .or. drawn == unit) return
    call regain(unit, error, message)
    close (drawn)
  end subroutine
end module
