! Must not compile: the plan would keep the address of a result that is freed at once.
subroutine planned_expression(team, receive)
  use landfall
  implicit none
  interface
    function edge()
      real, allocatable :: edge(:)
    end function
  end interface
  type(lf_team) :: team
  real, target :: receive(8)
  type(lf_plan) :: plan

  call lf_plan_alltoall(team, edge(), receive, plan)
  call lf_plan_alltoallv(team, edge(), lf_layout([8]), receive, lf_layout([8]), plan)
  call lf_plan_allgather(team, edge(), receive, plan)
end subroutine
