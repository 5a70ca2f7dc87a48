! Writes a line to two units, makes a checkpoint, and is killed. After the restart it does nothing.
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
  character(8) :: line
  integer :: step = 0, history

  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    open (newunit=history, file="history")
    write (history, "(a)") "buffered"
    write (line, "(a)") "buffered"
    print "(a)", line
    call lf_checkpoint(job, 1, [lf_array(state)])
    call raise(9)
  end if
  call lf_leave(job)
end program
