! Echoes its standard input, with a checkpoint after each line. With an argument, a thread waits
! for that input, and the rank prints a line, makes a checkpoint and is killed.
program reading_rank
  use, intrinsic :: iso_c_binding
  use landfall
  implicit none
  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
    subroutine pthread_create(thread, attributes, body, argument) bind(c)
      import
      integer(c_long) :: thread
      type(c_ptr), value :: attributes, argument
      type(c_funptr), value :: body
    end subroutine
    integer(c_int) function sleep_for(seconds) bind(c, name="sleep")
      import
      integer(c_int), value :: seconds
    end function
    subroutine await_input() bind(c)
    end subroutine
  end interface
  type(lf_job) :: job
  real, target :: state = 0
  integer :: step = 0, error
  integer(c_long) :: thread
  character(20) :: line

  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (command_argument_count() == 0) then
    do
      read (*, "(a)", iostat=error) line
      if (error /= 0) exit
      print "(a)", trim(line)
      step = step + 1
      call lf_checkpoint(job, step, [lf_array(state)])
    end do
  else if (step == 0) then
    print "(a)", "buffered"
    call pthread_create(thread, c_null_ptr, c_funloc(await_input), c_null_ptr)
    ! Not through execute_command_line, which flushes all units, and so would wait for the thread.
    error = sleep_for(1)
    print "(a)", "beside the thread"
    call lf_checkpoint(job, 1, [lf_array(state)])
    call raise(9)
  end if
  call lf_leave(job)
end program

subroutine await_input() bind(c)
  implicit none
  character(20) :: line
  integer :: error

  read (*, "(a)", iostat=error) line
end subroutine
