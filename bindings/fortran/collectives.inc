! The collectives for arrays of one ELEMENT type. The library packs a section with strides
! itself, since the compiler would copy it too early and too late for other ranks' puts and gets.
! Where gfortran copies `send` all the same, its intent keeps the copy from coming back over
! `receive`.

subroutine run_alltoall(team, send, receive, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  integer, intent(out), optional :: stat

  call conclude("lf_alltoall", &
    exchange(team, ALLTOALL, view(send), view(receive)), stat)
end subroutine

subroutine run_alltoallv(team, send, from, receive, into, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  type(lf_layout), intent(in) :: from, into
  integer, intent(out), optional :: stat

  call conclude("lf_alltoallv", &
    exchange(team, ALLTOALLV, view(send), view(receive), from=from, into=into), stat)
end subroutine

subroutine run_allgather(team, send, receive, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  integer, intent(out), optional :: stat

  call conclude("lf_allgather", &
    exchange(team, ALLGATHER, view(send), view(receive)), stat)
end subroutine

subroutine run_allgatherv(team, send, receive, into, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  type(lf_layout), intent(in) :: into
  integer, intent(out), optional :: stat

  call conclude("lf_allgatherv", &
    exchange(team, ALLGATHERV, view(send), view(receive), into=into), stat)
end subroutine

subroutine run_scatter(team, send, receive, root, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_scatter", &
    exchange(team, SCATTER, view(send), view(receive), root), stat)
end subroutine

subroutine run_scatterv(team, send, from, receive, root, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  type(lf_layout), intent(in) :: from
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_scatterv", &
    exchange(team, SCATTERV, view(send), view(receive), root, from=from), stat)
end subroutine

subroutine run_gather(team, send, receive, root, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_gather", &
    exchange(team, GATHER, view(send), view(receive), root), stat)
end subroutine

subroutine run_gatherv(team, send, receive, into, root, stat)
  type(lf_team), intent(in) :: team
  INPUT(send)
  OUTPUT(receive)
  type(lf_layout), intent(in) :: into
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_gatherv", &
    exchange(team, GATHERV, view(send), view(receive), root, into=into), stat)
end subroutine

! OUTPUT keeps expressions out of a plan, also as `send`.

subroutine plan_alltoall(team, send, receive, plan, stat)
  type(lf_team), intent(in) :: team
  OUTPUT(send)
  OUTPUT(receive)
  asynchronous :: send, receive
  type(lf_plan), intent(out) :: plan
  integer, intent(out), optional :: stat

  call conclude("lf_plan_alltoall", &
    exchange(team, ALLTOALL, view(send), view(receive), plan=plan), stat)
end subroutine

subroutine plan_alltoallv(team, send, from, receive, into, plan, stat)
  type(lf_team), intent(in) :: team
  OUTPUT(send)
  OUTPUT(receive)
  type(lf_layout), intent(in) :: from, into
  asynchronous :: send, receive
  type(lf_plan), intent(out) :: plan
  integer, intent(out), optional :: stat

  call conclude("lf_plan_alltoallv", &
    exchange(team, ALLTOALLV, view(send), view(receive), from=from, into=into, plan=plan), stat)
end subroutine

subroutine plan_allgather(team, send, receive, plan, stat)
  type(lf_team), intent(in) :: team
  OUTPUT(send)
  OUTPUT(receive)
  asynchronous :: send, receive
  type(lf_plan), intent(out) :: plan
  integer, intent(out), optional :: stat

  call conclude("lf_plan_allgather", &
    exchange(team, ALLGATHER, view(send), view(receive), plan=plan), stat)
end subroutine
