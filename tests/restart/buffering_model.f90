! Leaves a line in the buffer of a unit, for a driver in another language.
subroutine write_history() bind(c)
  implicit none
  integer :: history

  open (newunit=history, file="history")
  write (history, "(a)") "buffered"
end subroutine
