! Must not compile: send and receive differ in type.
subroutine mixed_types(team, send, receive)
  use landfall
  implicit none
  type(lf_team) :: team
  real :: send(8)
  integer :: receive(8)

  call lf_alltoall(team, send, receive)
end subroutine
