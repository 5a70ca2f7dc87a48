! Writes a line to each of some units, makes a checkpoint, and is killed. After the restart it does
! nothing. With an argument, other units have the same files. With two, it reads a pipe as well.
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
  character(9) :: line
  integer :: step = 0, history, input
  character :: letter

  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    open (newunit=history, file="history")
    write (history, "(a)") "buffered"
    if (command_argument_count() > 0) call write_shared_files()
    if (command_argument_count() == 1) then
      open (10, file="/dev/stdout", access="stream", form="unformatted")
      write (10) "binary"
    end if
    write (line, "(a)") "buffered"
    print "(a)", line
    if (command_argument_count() > 1) then
      call get_command_argument(2, line)
      open (newunit=input, file="/dev/stdin", access="stream", action=line)
      read (input) letter
    end if
    call lf_checkpoint(job, 1, [lf_array(state)])
    if (command_argument_count() > 1) then
      read (input) letter
      open (newunit=history, file="letter")
      write (history, "(a)") letter
      close (history)
    end if
    call raise(9)
  end if
  call lf_leave(job)

contains

  subroutine write_shared_files()
    character(*), parameter :: names(4) = ["plain ", "wide  ", "stream", "number"]
    integer :: each, writer, reader

    do each = 1, size(names)
      open (newunit=reader, file=names(each))
      writer = 30
      if (each == 1) open (newunit=writer, file=names(each))
      if (each == 2) open (newunit=writer, file=names(each), action="write", recl=200)
      if (each == 3) open (newunit=writer, file=names(each), access="stream", form="formatted")
      if (each == 4) open (writer, file=names(each))
      open (newunit=reader, file=names(each), action="read")
      open (20 + each, file=names(each), action="read")
      write (writer, "(a)") "buffered"
    end do
  end subroutine
end program
