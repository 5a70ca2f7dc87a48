subroutine fail_without_stat() bind(c)
  use landfall
  implicit none
  type(lf_team) :: no_team

  call lf_barrier(no_team)
end subroutine
