! The collectives for arrays of one ELEMENT type. A blocking call lets the compiler pack a section
! with strides. A plan keeps the address, so there such a section is an error.

subroutine run_alltoall(team, send, receive, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  integer, intent(out), optional :: stat

  call conclude("lf_alltoall", &
    exchange(team, ALLTOALL, view(send), view(receive)), stat)
end subroutine

subroutine run_alltoallv(team, send, from, receive, into, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  type(lf_layout), intent(in) :: from, into
  integer, intent(out), optional :: stat

  call conclude("lf_alltoallv", &
    exchange(team, ALLTOALLV, view(send), view(receive), from=from, into=into), stat)
end subroutine

subroutine run_allgather(team, send, receive, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  integer, intent(out), optional :: stat

  call conclude("lf_allgather", &
    exchange(team, ALLGATHER, view(send), view(receive)), stat)
end subroutine

subroutine run_allgatherv(team, send, receive, into, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  type(lf_layout), intent(in) :: into
  integer, intent(out), optional :: stat

  call conclude("lf_allgatherv", &
    exchange(team, ALLGATHERV, view(send), view(receive), into=into), stat)
end subroutine

subroutine run_scatter(team, send, receive, root, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_scatter", &
    exchange(team, SCATTER, view(send), view(receive), root), stat)
end subroutine

subroutine run_scatterv(team, send, from, receive, root, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  type(lf_layout), intent(in) :: from
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_scatterv", &
    exchange(team, SCATTERV, view(send), view(receive), root, from=from), stat)
end subroutine

subroutine run_gather(team, send, receive, root, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_gather", &
    exchange(team, GATHER, view(send), view(receive), root), stat)
end subroutine

subroutine run_gatherv(team, send, receive, into, root, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target, contiguous :: send(..)
  ELEMENT, intent(inout), target, contiguous :: receive(..)
  type(lf_layout), intent(in) :: into
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_gatherv", &
    exchange(team, GATHERV, view(send), view(receive), root, into=into), stat)
end subroutine

subroutine run_broadcast(team, data, root, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(inout), target, contiguous :: data(..)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_broadcast", exchange(team, BROADCAST, view(data), view(data), root), stat)
end subroutine

subroutine run_allreduce(team, values, reduction, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(inout), target, contiguous :: values(..)
  integer, intent(in) :: reduction
  integer, intent(out), optional :: stat
  integer(c_int) :: status

  status = size_status(size(values, kind=c_size_t) < 0)
  if (PARTS > 1 .and. reduction /= LF_SUM) then
    status = rejected("reduction must be LF_SUM for complex values")
  else if (status == LF_OK) then
    status = c_allreduce(team%handle, c_loc(values), PARTS * size(values, kind=c_size_t), SCALAR, &
      reduction)
  end if
  call conclude("lf_allreduce", status, stat)
end subroutine

subroutine plan_alltoall(team, send, receive, plan, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target :: send(..)
  ELEMENT, intent(inout), target :: receive(..)
  type(lf_plan), intent(out) :: plan
  integer, intent(out), optional :: stat

  call conclude("lf_plan_alltoall", &
    exchange(team, ALLTOALL, view(send), view(receive), plan=plan), stat)
end subroutine

subroutine plan_alltoallv(team, send, from, receive, into, plan, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target :: send(..)
  ELEMENT, intent(inout), target :: receive(..)
  type(lf_layout), intent(in) :: from, into
  type(lf_plan), intent(out) :: plan
  integer, intent(out), optional :: stat

  call conclude("lf_plan_alltoallv", &
    exchange(team, ALLTOALLV, view(send), view(receive), from=from, into=into, plan=plan), stat)
end subroutine

subroutine plan_allgather(team, send, receive, plan, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(in), target :: send(..)
  ELEMENT, intent(inout), target :: receive(..)
  type(lf_plan), intent(out) :: plan
  integer, intent(out), optional :: stat

  call conclude("lf_plan_allgather", &
    exchange(team, ALLGATHER, view(send), view(receive), plan=plan), stat)
end subroutine
