! A model that outlives the crash of a rank, which it stages itself on the first attempt.
! Its file history.txt gets each step once:
!
!   landfall run --nodes 3 --ranks-per-node 2 --max-restarts 1 -- ./restart
program restart
  use landfall
  implicit none
  integer, parameter :: steps = 100
  type(lf_job) :: job
  double precision, allocatable, target :: field(:, :)
  real, target :: time
  character(8) :: restarts
  integer :: step, first, name_length, history

  call lf_join(job)
  call get_environment_variable("LANDFALL_JOB", length=name_length)
  if (name_length == 0) call lf_set_name(job, "restart")
  call get_environment_variable("LANDFALL_RESTARTS", restarts)
  allocate (field(40, 25 + lf_rank(job)), source=0d0)
  time = 0
  step = 0
  call lf_restore(job, step, [lf_array(field), lf_array(time)])
  first = step
  if (lf_rank(job) == 0) then
    open (newunit=history, file="history.txt", position="append")
    call lf_register_output(job, history)
  end if
  do while (step < steps)
    time = time + 0.5
    field = field + time + lf_rank(job)
    call lf_barrier(lf_world(job))
    step = step + 1
    if (lf_rank(job) == 0) write (history, "(i0)") step
    if (mod(step, 10) == 0) call lf_checkpoint(job, step, [lf_array(field), lf_array(time)])
    if (step == 55 .and. lf_rank(job) == 1 .and. restarts == "0") stop 1
  end do
  print "(3(a, i0))", "rank ", lf_rank(job), " resumed after step ", first, " and ended with ", &
    nint(field(40, size(field, 2)))
  call lf_leave(job)
  deallocate (field)
end program
