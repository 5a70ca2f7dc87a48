! Two members in one program. Without their names, the second one's checkpoint would fail.
program named_members
  use landfall
  implicit none
  type(lf_job) :: job
  character(20) :: name
  integer, target :: state
  integer :: member, stat

  do member = 1, 2
    call lf_join(job)
    call lf_set_name(job, "no name", stat)
    if (stat /= LF_INVALID_ARGUMENT) error stop "a name with a blank was taken"
    write (name, '("member", i0)') member
    call lf_set_name(job, name)
    state = member
    call lf_checkpoint(job, 1, [lf_array(state)])
    call lf_leave(job)
  end do
end program
