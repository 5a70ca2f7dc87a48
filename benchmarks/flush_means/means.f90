! Leaves output in a unit, flushes by one of libgfortran's public means, and is killed.
!   means CASE MEANS...
module means
  implicit none
contains
  ! A unit that cannot be written is left alone, as far as INQUIRE tells.
  subroutine flush_number(unit)
    integer, intent(in) :: unit
    character(9) :: action
    logical :: is_open
    integer :: error

    inquire (unit, opened=is_open, action=action, iostat=error)
    if (error == 0 .and. is_open .and. action /= "READ") flush (unit, iostat=error)
  end subroutine

  integer function flushed()
    character(30) :: name, paths(0:99)
    integer :: i, n, unit, error
    integer(8) :: bytes

    do n = 0, 99
      paths(n) = "/proc/self/fd/" // repeat(achar(48 + n / 10), min(n / 10, 1)) // achar(48 + mod(n, 10))
    end do
    do i = 2, command_argument_count()
      call get_command_argument(i, name)
      if (name == "all") call flush()
      do n = 0, 99
        if (name == "size") inquire (file=paths(n), size=bytes, iostat=error)
        if (name /= "files") cycle
        inquire (file=paths(n), number=unit, iostat=error)
        if (error == 0 .and. unit /= -1) call flush_number(unit)
      end do
      do n = -4106, 9999
        if (name == "walk" .and. (n >= 0 .or. n <= -10)) call flush_number(n)
      end do
    end do
    flushed = 0
  end function

  subroutine await_line() bind(c)
    character :: line

    read (9, "(a)") line
  end subroutine
end module

program try
  use, intrinsic :: iso_c_binding
  use means
  implicit none
  interface
    subroutine pthread_create(thread, attributes, start, argument) bind(c)
      import
      integer(c_long) :: thread
      type(c_ptr), value :: attributes, argument
      type(c_funptr), value :: start
    end subroutine
  end interface
  character(30) :: name, text
  character(4), asynchronous :: word = "kept"
  integer :: unit = 20, other, i
  integer(c_long) :: thread

  call get_command_argument(1, name)
  select case (name)
    case ("numbered", "huge")
      if (name == "huge") unit = 123456789
      open (unit, file="out")
      write (unit, "(a)") word
    case ("newunit", "internal")
      open (newunit=unit, file="out")
      write (unit, "(a)") word
      if (name == "internal") write (text, *) unit
    case ("binary", "pipe")
      open (newunit=unit, file=merge("fifo", "out ", name == "pipe"), access="stream")
      write (unit) word
    case ("line", "huge_line")
      if (name == "huge_line") unit = 123456789
      if (name == "huge_line") open (other_number(), file="out", status="unknown", action="readwrite")
      open (unit, file="out", access="stream", form="formatted")
      write (unit, "(a)", advance="no") word
    case ("newunit_line")
      open (newunit=unit, file="out", access="stream", form="formatted")
      write (unit, "(a)", advance="no") word
    case ("shared")
      open (newunit=unit, file="out")
      do i = 1, 8
        open (newunit=other, file="out", action="read")
      end do
      write (unit, "(a)") word
    case ("asynchronous")
      open (newunit=unit, file="out", access="stream", asynchronous="yes")
      write (unit, asynchronous="yes") [(i, i = 1, 1)]
      write (unit, asynchronous="yes") word
    case ("input")
      open (9, file="fifo", access="stream")
      read (9) text(1:1)
      i = flushed()
      read (9) text(2:2)
      open (unit, file="out")
      if (text(1:2) == "ab") write (unit, "(a)") word
      close (unit)
    case ("reading")
      open (9, file="fifo")
      call pthread_create(thread, c_null_ptr, c_funloc(await_line), c_null_ptr)
      call execute_command_line("sleep 0.2")
      open (unit, file="out")
      write (unit, "(a)") word
    case ("within")
      open (unit, file="out")
      write (unit, "(a)") word
      print *, flushed()
  end select
  i = flushed()
  call kill(getpid(), 9)
contains
  integer function other_number()
    other_number = 30
  end function
end program
