! Where a unit stands, and how it gets to the end of a file that has changed under it.
module landfall2_reopen
  use, intrinsic :: iso_fortran_env, only: int64
  use, intrinsic :: iso_c_binding, only: c_bool, c_int
  implicit none
  private
  public :: is_at_end, has_lines, reopen

  interface
    integer(c_int) function divert(descriptor) bind(c, name="lf_fortran_divert")
      import
      integer(c_int), value :: descriptor
    end function

    logical(c_bool) function lacks_quotes(diversion) bind(c, name="lf_fortran_lacks_quotes")
      import
      integer(c_int), value :: diversion
    end function
  end interface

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

  logical function has_lines(unit)
    integer, intent(in) :: unit
    character(16) :: form, control

    inquire (unit, form=form, carriagecontrol=control)
    has_lines = form == "FORMATTED" .and. control == "LIST"
  end function

  ! The runtime keeps a file's length for itself, and only an OPEN renews that.
  subroutine reopen(unit, path, position, error, message)
    integer, intent(in) :: unit
    character(*), intent(in) :: path, position
    integer, intent(out) :: error
    character(*), intent(inout) :: message
    character(24) :: access, action, asynchronous, blank, control, convert, decimal, delim, encoding, form, &
      pad, round, sign
    integer(int64) :: recl
    logical :: has_recl

    ! CONVERT and CARRIAGECONTROL are no standard, but a model that has them must keep them.
    inquire (unit, access=access, action=action, asynchronous=asynchronous, blank=blank, convert=convert, &
      decimal=decimal, delim=delim, encoding=encoding, form=form, pad=pad, recl=recl, round=round, sign=sign, &
      carriagecontrol=control)
    has_recl = access == "SEQUENTIAL" .and. recl < 2**30
    if (encoding /= "UTF-8") encoding = "DEFAULT"
    if (round == "UNSPECIFIED") round = "PROCESSOR_DEFINED"

    if (delim == "NONE") delim = find_delimiter(unit)

    ! An OPEN alone would leave an asynchronous unit with two threads.
    close (unit, iostat=error, iomsg=message)
    if (error == 0 .and. unit < 0) call regain(unit, error, message)
    if (error /= 0) return
    if (form == "FORMATTED" .and. has_recl) then
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, encoding=encoding, carriagecontrol=control, recl=recl, &
        iostat=error, iomsg=message)
    else if (form == "FORMATTED") then
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, encoding=encoding, carriagecontrol=control, iostat=error, &
        iomsg=message)
    else if (has_recl) then
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, convert=convert, recl=recl, iostat=error, iomsg=message)
    else
      open (unit, file=path, status="old", position=position, access=access, action=action, &
        asynchronous=asynchronous, form=form, convert=convert, iostat=error, iomsg=message)
    end if
    if (error /= 0 .or. form /= "FORMATTED") return
    open (unit, blank=blank, decimal=decimal, pad=pad, round=round, sign=sign, iostat=error, iomsg=message)
    if (error == 0 .and. delim /= "DEFAULT") open (unit, delim=delim, iostat=error, iomsg=message)
  end subroutine

  ! gfortran reports NONE for the default too, under which a namelist has quotes. Only writing one
  ! tells them apart, so the unit is taken off its file, and must be closed next.
  character(8) function find_delimiter(unit) result(delim)
    integer, intent(in) :: unit
    character :: a
    integer(c_int) :: diversion
    integer :: error
    namelist /n/ a

    delim = "DEFAULT"
    a = "a"
    flush (unit, iostat=error)
    diversion = divert(int(fnum(unit), c_int))
    if (diversion < 0) return
    rewind (unit, iostat=error)
    write (unit, nml=n, iostat=error)
    flush (unit, iostat=error)
    if (lacks_quotes(diversion)) delim = "NONE"
  end function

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
