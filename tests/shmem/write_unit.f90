subroutine write_unit() bind(c)
  integer :: unit
  open (newunit=unit, file="unit", status="replace")
  write (unit, "(a)") "from Fortran"
end subroutine

! Units are flushed in the order of their numbers, so this one comes after the busy one.
subroutine print_result_of(compute) bind(c)
  interface
    integer(c_int) function compute() bind(c)
      use, intrinsic :: iso_c_binding
    end function
  end interface
  open (30, file="unit30", status="replace")
  write (30, "(a)") "behind"
  print *, compute()
end subroutine
