! A model that takes 40 of its 100 steps in each run, and goes on from the disk in the next:
!
!   landfall run --nodes 2 --checkpoint-dir saved -- ./in_shifts
program in_shifts
  use landfall
  implicit none
  integer, parameter :: steps = 100, shift = 40
  type(lf_job) :: job
  double precision, target :: total
  integer :: step, last, on_disk, name_length
  logical :: is_safe, stops

  call lf_join(job)
  call get_environment_variable("LANDFALL_JOB", length=name_length)
  if (name_length == 0) call lf_set_name(job, "in_shifts")
  total = 0
  step = 0
  call lf_restore(job, step, [lf_array(total)])
  last = min(step + shift, steps)
  stops = .false.
  do while (step < last .and. .not. stops)
    step = step + 1
    total = total + step
    call lf_should_stop(job, stops)
    if (stops .or. mod(step, 10) == 0) call lf_checkpoint(job, step, [lf_array(total)])
  end do
  if (step < steps) call lf_mark_unfinished(job)

  on_disk = 0
  call lf_wait_for_disk(job, is_safe)
  call lf_step_on_disk(job, on_disk)
  if (lf_rank(job) == 0) print "(2(a, i0))", "the sum is ", nint(total), ", and the disk has step ", on_disk
  call lf_leave(job)
  if (.not. is_safe) stop 1
end program
