! lf_broadcast for one rank. It is not polymorphic, so that it takes sections such as cells%depth.
subroutine RANKED(broadcast)(team, data, root, stat)
  type(lf_team), intent(in) :: team
  type(*), intent(inout), target :: data(DIMENSIONS)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat

  call conclude("lf_broadcast", broadcast_array(team, view(data), root), stat)
end subroutine

#undef RANKED
#undef DIMENSIONS
