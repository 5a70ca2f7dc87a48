! As hooked_c_rank.c.
module hooked_model
  use landfall
  implicit none
  type(lf_job) :: job
  integer :: step = 0
  character(4) :: how

contains

  integer function hook()
    print "(a, i0)", "hook ", step
    hook = merge(-7, 0, step == 2 .and. lf_rank(job) == 1 .and. how == "fail")
  end function
end module

program hooked_fortran_rank
  use, intrinsic :: iso_c_binding, only: c_int, c_int64_t
  use hooked_model
  implicit none
  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
  end interface
  real, target :: state = 0
  integer(c_int64_t) :: removed
  integer :: stat

  call get_command_argument(1, how)
  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    call lf_before_checkpoint(job, hook, removed)
    call lf_before_checkpoint(job, hook)
    call lf_remove_hook(job, removed)
    call lf_remove_hook(job, removed, stat)
    if (stat /= LF_INVALID_ARGUMENT) error stop "a hook was removed twice"
    do step = 1, 2
      call lf_checkpoint(job, step, [lf_array(state)], stat)
      if (stat == LF_RANK_ABORTED) print "(a, i0, a)", "checkpoint ", step, ": rank_aborted"
      if (stat /= LF_OK) stop 1, quiet=.true.
    end do
    call lf_barrier(lf_world(job), stat)
    call raise(9)
  end if
  call lf_leave(job)
end program
