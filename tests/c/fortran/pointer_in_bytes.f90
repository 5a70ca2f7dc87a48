! Must not compile: only the pointer's address would travel.
subroutine pointer_in_bytes(team)
  use, intrinsic :: iso_c_binding
  use landfall
  implicit none
  type :: ocean
    real(c_double), pointer :: time
  end type
  type(lf_team) :: team
  type(ocean), target :: sea

  call lf_broadcast(team, lf_bytes(c_loc(sea), c_sizeof(sea)), 0)
end subroutine
