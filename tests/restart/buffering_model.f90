! Leaves a line in the buffer of standard output, for a driver in another language.
subroutine print_line() bind(c)
  implicit none

  print "(a)", "buffered"
end subroutine
