! Must not compile: the broadcast could not know how long the array is.
subroutine assumed_size(team, array)
  use landfall
  implicit none
  type(lf_team) :: team
  integer :: array(*)

  call lf_broadcast(team, array, 0)
end subroutine
