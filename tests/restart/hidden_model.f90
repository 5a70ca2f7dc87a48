! Leaves a line in the buffer of a unit, for hidden_driver.c.
subroutine write_series() bind(c)
  implicit none

  open (10, file="series")
  write (10, "(a)") "buffered"
end subroutine

subroutine flush_series() bind(c)
  implicit none

  flush (10)
end subroutine
