! Writes to a full file between two checkpoints, and then has room again. No IOSTAT shows the loss.
program dropping_rank
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env
  use landfall
  implicit none
  interface
    subroutine getrlimit(resource, limits) bind(c)
      import
      integer(c_int), value :: resource
      integer(c_long), intent(out) :: limits(2)
    end subroutine
    subroutine setrlimit(resource, limits) bind(c)
      import
      integer(c_int), value :: resource
      integer(c_long), intent(in) :: limits(2)
    end subroutine
    subroutine sigignore(number) bind(c)
      import
      integer(c_int), value :: number
    end subroutine
  end interface
  integer(c_int), parameter :: SIGXFSZ = 25, RLIMIT_FSIZE = 1
  type(lf_job) :: job
  integer, target :: state = 0
  integer(int64) :: step = 0
  integer(c_long) :: limits(2)
  integer :: unit, record
  character(16) :: how

  call get_command_argument(1, how)
  call sigignore(SIGXFSZ)
  call getrlimit(RLIMIT_FSIZE, limits)
  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    call lf_checkpoint(job, 1_int64, [lf_array(state)])
    call setrlimit(RLIMIT_FSIZE, [0_c_long, limits(2)])
    if (how == "within") then
      open (newunit=unit, file="series")
      write (unit, "(a)") repeat("x", 7000)
      call setrlimit(RLIMIT_FSIZE, limits)
      write (unit, "(i0)") saved()
    else if (how == "mended" .or. how == "stray") then
      open (newunit=unit, file="series", access="stream")
      write (unit) "one"
      flush (unit)
      call setrlimit(RLIMIT_FSIZE, limits)
      if (how == "mended") write (unit) "two"
      record = saved()
    else if (how == "twice" .or. how == "strays") then
      open (newunit=unit, file="series")
      do record = 1, merge(5, 2, how == "twice")
        if (record == 3) call setrlimit(RLIMIT_FSIZE, limits)
        write (unit, "(i3000)") record
        flush (unit)
      end do
      record = saved()
    else
      open (newunit=unit, file="series", access="stream")
      do record = 1, 100000
        write (unit) record
      end do
      if (how /= "open" .and. how /= "deleted") close (unit)
      if (how == "removed") call execute_command_line("rm series")
      if (how == "packed") then
        call execute_command_line("cp series packed; rm series")
        ! On most disks, this gets the same inode.
        open (newunit=unit, file="scratch")
        close (unit, status="delete")
      end if
      if (how == "renamed") call execute_command_line("mv series whole")
      if (how == "deleted") close (unit, status="delete")
      record = saved()
    end if
  end if
  call lf_leave(job)

contains

  integer function saved()
    call setrlimit(RLIMIT_FSIZE, limits)
    call lf_checkpoint(job, 2_int64, [lf_array(state)])
    saved = 2
  end function
end program
