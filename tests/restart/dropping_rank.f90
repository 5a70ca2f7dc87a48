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
    subroutine fail_fstat(fails) bind(c)
      import
      logical(c_bool), value :: fails
    end subroutine
    subroutine clear_sink() bind(c)
    end subroutine
    logical(c_bool) function has_sink() bind(c)
      import
    end function
  end interface
  integer(c_int), parameter :: SIGXFSZ = 25, RLIMIT_FSIZE = 1
  type(lf_job) :: job
  integer, target :: state = 0
  integer(int64) :: step = 0
  integer(c_long) :: limits(2)
  integer :: unit, record
  character(16) :: how, restarts

  call get_command_argument(1, how)
  call sigignore(SIGXFSZ)
  call getrlimit(RLIMIT_FSIZE, limits)
  call get_environment_variable("LANDFALL_RESTARTS", restarts)
  if (how == "early" .and. restarts == "0") then
    call setrlimit(RLIMIT_FSIZE, [0_c_long, limits(2)])
    call write_series()
    call setrlimit(RLIMIT_FSIZE, limits)
  end if
  if (how == "pointer") call clear_sink()
  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    call lf_checkpoint(job, 1_int64, [lf_array(state)])
    call setrlimit(RLIMIT_FSIZE, [0_c_long, limits(2)])
    if (how == "early" .or. how == "pointer") then
      record = saved()
      if (.not. has_sink()) print "(a)", "the pointer is null"
    else if (how == "within") then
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
      call write_series()
      ! A CLOSE that fails keeps its descriptor, and so the inode.
      if (how == "packed") call setrlimit(RLIMIT_FSIZE, limits)
      if (how /= "open" .and. how /= "deleted" .and. how /= "fstat") close (unit)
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

  subroutine write_series()
    open (newunit=unit, file="series", access="stream")
    call fail_fstat(logical(how == "fstat", c_bool))
    do record = 1, 100000
      write (unit) record
    end do
    call fail_fstat(.false._c_bool)
  end subroutine

  integer function saved()
    call setrlimit(RLIMIT_FSIZE, limits)
    call lf_checkpoint(job, 2_int64, [lf_array(state)])
    saved = 2
  end function
end program
