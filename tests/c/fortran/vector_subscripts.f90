! Neither call may compile: each would keep the address of a temporary copy.
subroutine vector_subscripts(team, array, plan, place)
  use landfall
  implicit none
  type(lf_team) :: team
  integer, target :: array(4)
  type(lf_plan) :: plan
  type(lf_array) :: place

  call lf_plan_alltoall(team, array([1, 3]), array(:2), plan)
  place = lf_array(array([1, 3]))
end subroutine
