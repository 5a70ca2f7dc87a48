! Prints a line, makes a checkpoint, and is killed. After the restart it does nothing. With an
! argument, it makes the checkpoint within a PRINT, and lives.
program buffering_rank
  use, intrinsic :: iso_c_binding, only: c_int
  use landfall
  implicit none
  interface
    subroutine raise(signal) bind(c)
      import c_int
      integer(c_int), value :: signal
    end subroutine
  end interface
  type(lf_job) :: job
  real, target :: state = 0
  integer :: step = 0

  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    print "(a)", "buffered"
    if (command_argument_count() > 0) then
      print "(i0)", saved_step()
    else
      step = saved_step()
      call raise(9)
    end if
  end if
  call lf_leave(job)

contains

  integer function saved_step()
    saved_step = 1
    call lf_checkpoint(job, saved_step, [lf_array(state)])
  end function
end program
