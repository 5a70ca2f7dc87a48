! Leaves a line in the buffer of a unit, for a driver in another language.
subroutine write_history() bind(c)
  implicit none
  integer :: history

  open (newunit=history, file="history")
  write (history, "(a)") "buffered"
end subroutine

subroutine write_within_line() bind(c)
  implicit none

  open (10, file="line", access="stream", form="formatted")
  write (10, "(a)", advance="no") "buffered"
end subroutine

subroutine silence() bind(c)
  implicit none

  open (6, file="chatter")
  close (0)
  print "(a)", "buffered"
end subroutine

subroutine await_command() bind(c)
  implicit none
  character(8) :: line
  integer :: error

  read (*, "(a)", iostat=error) line
end subroutine

! Prints the next line of the standard input.
subroutine echo_line() bind(c)
  implicit none
  character(20) :: line

  read (*, "(a)") line
  print "(a)", "read " // trim(line)
end subroutine
