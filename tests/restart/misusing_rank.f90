! Does what its argument says with the file "data", and then makes a checkpoint.
program misusing_rank
  use, intrinsic :: iso_c_binding
  use landfall
  implicit none
  type(lf_job) :: job
  type(lf_error) :: error
  integer, target :: state = 0
  integer :: step = 0, unit, stat
  integer, allocatable, asynchronous :: field(:)
  character(16) :: how
  interface
    integer(c_int) function checkpoint_in_c(job, step, arrays, count) bind(c, name="lf_checkpoint")
      import
      type(lf_job), value :: job
      integer(c_int64_t), value :: step
      type(c_ptr), value :: arrays
      integer(c_size_t), value :: count
    end function
  end interface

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
    case ("in_place", "from_c")
      open (newunit=unit, file="data", access="stream")
      call lf_register_output(job, unit)
      write (unit, pos=2) "N"
      if (how == "from_c") stop merge(0, 1, checkpoint_in_c(job, 1_c_int64_t, c_null_ptr, 0_c_size_t) == 0)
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
