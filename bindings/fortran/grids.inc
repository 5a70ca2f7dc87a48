! The calls on grids that depend on the element type.

#ifdef BYTES
! Bytes have no bounds, so `first` counts from 1.
type(lf_grid_array) function describe_on_grid(array, extents, first, order) result(described)
  VARIABLE(array)
  integer, intent(in) :: extents(:)
  integer, intent(in), optional :: first(:), order(:)

  described = grid_array_of(view(array), int(extents, c_int64_t), first=first, order=order)
end function
#else
type(lf_grid_array) function describe_on_grid(array, first, order) result(described)
  VARIABLE(array)
  integer, intent(in), optional :: first(:), order(:)

  described = grid_array_of(view(array), shape(array, c_int64_t), lbound(array), first, order)
end function
#endif

subroutine run_halo(halo, array, stat)
  type(lf_halo), intent(in) :: halo
  OUTPUT(array)
  integer, intent(out), optional :: stat

#ifdef BYTES
  call lf_halo_run(halo, [grid_array_of(view(array))], stat)
#else
  call lf_halo_run(halo, [grid_array_of(view(array), shape(array, c_int64_t))], stat)
#endif
end subroutine
