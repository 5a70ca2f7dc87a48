! After an abort, every rank's error says that its verdict was agreed. No other error does.
program agreed
  use landfall
  implicit none
  type(lf_job) :: job
  type(lf_error) :: unset, error
  integer :: stat

  call lf_join(job)
  if (lf_is_agreed(unset)) error stop "agreed without a message"
  if (lf_is_agreed(lf_last_error())) error stop "agreed without a failure"
  if (lf_rank(job) == 3) call lf_abort(job, "the sea froze")
  call lf_barrier(lf_world(job), stat=stat)
  error = lf_last_error()
  if (stat /= LF_RANK_ABORTED .or. .not. lf_is_agreed(error)) error stop error%message
  print *, "passed"
end program
