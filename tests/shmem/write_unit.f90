subroutine write_unit() bind(c)
  integer :: unit
  open (newunit=unit, file="unit", status="replace")
  write (unit, "(a)") "from Fortran"
end subroutine
