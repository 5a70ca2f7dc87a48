! Does what its argument says with the file "data", and then makes a checkpoint.
program misusing_rank
  use landfall
  implicit none
  type(lf_job) :: job
  type(lf_error) :: error
  integer, target :: state = 0
  integer :: step = 0, unit, stat
  integer, allocatable, asynchronous :: field(:)
  character(16) :: how

  call get_command_argument(1, how)
  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  select case (how)
    case ("unregistered")
      open (newunit=unit, file="data")
    case ("input")
      open (newunit=unit, file="data", action="read")
    case ("at_start")
      open (newunit=unit, file="data")
      call lf_register_output(job, unit)
    case ("in_place")
      open (newunit=unit, file="data", access="stream")
      call lf_register_output(job, unit)
      write (unit, pos=2) "N"
    case ("renumbered")
      open (20, file="data", position="append")
      call lf_register_output(job, 20)
      close (20)
      open (20, file="data", action="read")
      close (20)
      open (newunit=unit, file="data", position="append")
      write (unit, "(a)") "more"
    case ("too_large")
      allocate (field(5000000), source=1)
      open (newunit=unit, file="data", access="stream", position="append", asynchronous="yes")
      call lf_register_output(job, unit)
      write (unit, asynchronous="yes") field
    case ("bad_units")
      open (20, file="data", action="read")
      open (21, status="scratch")
      do unit = 19, 21
        call lf_register_output(job, unit, stat)
        error = lf_last_error()
        if (stat == LF_INVALID_ARGUMENT) print "(i0, 1x, a)", unit, error%message
      end do
  end select
  call lf_checkpoint(job, 1, [lf_array(state)])
  call execute_command_line("cp data seen")
  call lf_leave(job)
end program
