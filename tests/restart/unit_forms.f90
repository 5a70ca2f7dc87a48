! Opens units in every form, makes a checkpoint, and is killed. After the restart it does nothing.
! The argument names the case. test_fortran_units.py makes the pipes, and looks at what has arrived.
module unit_cases
  use, intrinsic :: iso_c_binding
  use landfall
  implicit none
  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
    subroutine quick_exit(status) bind(c)
      import
      integer(c_int), value :: status
    end subroutine
    integer(c_int) function c_access(path, mode) bind(c, name="access")
      import
      character(kind=c_char), intent(in) :: path(*)
      integer(c_int), value :: mode
    end function
    subroutine c_signal(number, handler) bind(c, name="signal")
      import
      integer(c_int), value :: number
      integer(c_intptr_t), value :: handler
    end subroutine
    subroutine setrlimit(resource, limits) bind(c)
      import
      integer(c_int), value :: resource
      integer(c_long), intent(in) :: limits(2)
    end subroutine
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
    subroutine pthread_create(thread, attributes, start, argument) bind(c)
      import
      integer(c_long), intent(out) :: thread
      type(c_ptr), value :: attributes, argument
      type(c_funptr), value :: start
    end subroutine
  end interface
  character(*), parameter :: accesses(3) = ["sequential", "stream    ", "direct    "]
  character(*), parameter :: forms(2) = ["formatted  ", "unformatted"]
  character(*), parameter :: actions(3) = ["write    ", "readwrite", "read     "]
  integer, parameter :: SEQUENTIAL = 1, STREAM = 2, DIRECT = 3, FORMATTED = 1
  type(lf_job) :: job
  real, target :: state = 0
  integer :: last_number = 10
  integer :: closed_unit, held_unit

contains

  subroutine checkpoint()
    call lf_checkpoint(job, 1, [lf_array(state)])
  end subroutine

  ! `numbering` is 1 for a small number, 2 for a huge one and 3 for NEWUNIT.
  integer function opened(name, access, form, action, numbering) result(unit)
    character(*), intent(in) :: name
    integer, intent(in) :: access, form, action, numbering

    last_number = last_number + 1
    unit = merge(last_number, huge(unit) - last_number, numbering == 1)
    if (access == STREAM .and. numbering == 3) then
      open (newunit=unit, file=name, access="stream", form=forms(form), action=actions(action))
    else if (access == STREAM) then
      open (unit, file=name, access="stream", form=forms(form), action=actions(action))
    else if (numbering == 3) then
      open (newunit=unit, file=name, access=accesses(access), form=forms(form), &
        action=actions(action), recl=20)
    else
      open (unit, file=name, access=accesses(access), form=forms(form), action=actions(action), &
        recl=20)
    end if
  end function

  subroutine write_word(unit, access, form)
    integer, intent(in) :: unit, access, form

    if (access == DIRECT .and. form == FORMATTED) write (unit, "(a)", rec=1) "buffered"
    if (access == DIRECT .and. form /= FORMATTED) write (unit, rec=1) "buffered"
    if (access /= DIRECT .and. form == FORMATTED) write (unit, "(a)", advance="no") "buffered"
    if (access /= DIRECT .and. form /= FORMATTED) write (unit) "buffered"
  end subroutine

  ! With `sharing` 2, readers open the file before and after the writer.
  subroutine write_all(kind, last_access)
    character(*), intent(in) :: kind
    integer, intent(in) :: last_access
    character(20) :: name
    integer :: access, form, action, numbering, sharing, reader

    do access = 1, last_access
      do form = 1, 2
        do action = 1, 2
          do numbering = 1, 3
            do sharing = 1, 2
              write (name, "(a, 5i1)") kind, access, form, action, numbering, sharing
              if (sharing == 2) reader = opened(name, STREAM, form, 2, 3)
              call write_word(opened(name, access, form, action, numbering), access, form)
              if (sharing == 2) reader = opened(name, STREAM, form, 3, 1)
            end do
          end do
        end do
      end do
    end do
  end subroutine

  ! A file on two units, which once sent the checkpoint through all units.
  subroutine write_history()
    integer :: reader

    call write_word(opened("history", SEQUENTIAL, FORMATTED, 2, 1), SEQUENTIAL, FORMATTED)
    reader = opened("history", SEQUENTIAL, FORMATTED, 3, 1)
  end subroutine

  ! Each pipe holds "ab". The first letter is read before the checkpoint, and the second after it.
  subroutine read_around_checkpoint()
    character(20) :: name
    character(2) :: letters(2, 2:3, 3)
    integer :: units(2, 2:3, 3), form, action, numbering, i

    do i = 1, 2
      do form = 1, 2
        do action = 2, 3
          do numbering = 1, 3
            associate (unit => units(form, action, numbering))
              write (name, "(a, 3i1)") "input", form, action, numbering
              if (i == 1) unit = opened(name, STREAM, form, action, numbering)
              if (form == FORMATTED) read (unit, "(a)", advance="no") name(1:1)
              if (form /= FORMATTED) read (unit) name(1:1)
              letters(form, action, numbering)(i:i) = name(1:1)
            end associate
          end do
        end do
      end do
      if (i == 1) call checkpoint()
    end do
    if (all(letters == "ab")) call write_word(opened("read", STREAM, 2, 1, 1), STREAM, 2)
    call checkpoint()
  end subroutine

  subroutine await_command() bind(c)
    character :: line

    read (9, "(a)") line
  end subroutine

  subroutine open_and_close() bind(c)
    integer :: unit

    do
      do unit = 1001, 1199, 2
        open (unit, file="history", action="read")
        close (unit)
      end do
    end do
  end subroutine

  ! Each internal WRITE takes the number of the unit that was just closed.
  subroutine write_results() bind(c)
    character(20) :: name
    integer :: unit, line

    do
      write (name, "(a)") "results"
      open (newunit=unit, file=name)
      do line = 1, 100
        write (unit, *) line
      end do
      close (unit)
    end do
  end subroutine

  ! The checkpoint has listed both units, and waits for the held one. The file comes back on the
  ! same descriptor, so that the checkpoint takes the closed unit for open.
  integer function unit_is_closed() result(nothing)
    character(20) :: text

    open (31, file="holding")
    call usleep(1000000)
    close (closed_unit)
    write (text, "(a)") "results"
    open (30, file="line", action="read")
    nothing = 0
  end function

  subroutine close_while_holding() bind(c)
    character(20) :: text

    write (held_unit, *) unit_is_closed()
    call usleep(500000)
    write (text, "(a)") "results"
    open (32, file="number_is_free")
    call usleep(huge(1))
  end subroutine

  subroutine await_file(name)
    character(*), intent(in) :: name

    do
      if (c_access(name // c_null_char, 0) == 0) exit
      call usleep(1000)
    end do
  end subroutine

  ! A flush by number then meets the remains of an internal WRITE.
  subroutine save_beside_close()
    closed_unit = opened("line", STREAM, FORMATTED, 2, 3)
    held_unit = opened("held", STREAM, FORMATTED, 2, 3)
    call write_word(closed_unit, STREAM, FORMATTED)
    call write_word(held_unit, STREAM, FORMATTED)
    call start(c_funloc(close_while_holding))
    call await_file("holding")
    call checkpoint()
    call await_file("number_is_free")
  end subroutine

  ! The pipe holds "ab", or nothing.
  subroutine read_asynchronously(action)
    character(*), intent(in) :: action
    character, asynchronous, save :: letters(2) = " "
    integer :: stat

    call checkpoint()
    open (9, file="commands", access="stream", asynchronous="yes", action=action)
    read (9, asynchronous="yes") letters(1)
    call lf_checkpoint(job, 2, [lf_array(state)], stat)
    if (stat /= LF_OK) call quick_exit(1)
    if (action == "readwrite") then
      wait (9)
      read (9) letters(2)
      if (any(letters /= ["a", "b"])) error stop "the checkpoint has dropped input"
    end if
    call raise(9)
  end subroutine

  ! The error of an asynchronous READ is for the program's WAIT.
  subroutine read_past_end()
    integer, asynchronous, save :: words(1000) = 0
    integer :: error

    open (9, file="short", access="stream", asynchronous="yes")
    write (9, asynchronous="yes") "buffered"
    wait (9)
    read (9, asynchronous="yes") words
    call checkpoint()
    wait (9, iostat=error)
    if (error == 0) error stop "WAIT has missed the end of the file"
  end subroutine

  ! Only the unit's thread finds out that the record is too short.
  subroutine fail_to_write()
    character(100), asynchronous, save :: text = ""
    integer :: stat

    open (9, file="large", form="unformatted", recl=20, asynchronous="yes")
    write (9, asynchronous="yes") text
    call lf_checkpoint(job, 2, [lf_array(state)], stat)
    if (stat == LF_OK) error stop "the checkpoint has missed the failure"
    inquire (9, number=stat)
    print "(a)", "the unit is free"
    flush (6)
    call quick_exit(1)
  end subroutine

  ! The file "full" is as long as a file may be. libgfortran keeps what it cannot write, and says nothing.
  subroutine write_to_full_file(how)
    character(*), intent(in) :: how
    integer(c_int), parameter :: SIGXFSZ = 25, RLIMIT_FSIZE = 1
    integer(c_intptr_t), parameter :: SIG_IGN = 1
    integer(c_long), parameter :: limit = 2**30
    integer :: unit, word, stat

    call checkpoint()
    call c_signal(SIGXFSZ, SIG_IGN)
    call setrlimit(RLIMIT_FSIZE, [limit, limit])
    if (how == "long_record") then
      open (newunit=unit, file="full", position="append")
      write (unit, "(a)") repeat("x", 7000)
    else
      open (newunit=unit, file="full", access="direct", recl=4, &
        asynchronous=trim(merge("no ", "yes", how == "read_back")))
      write (unit, rec=limit / 4 + 1) 11
      read (unit, rec=limit / 4 + 1, iostat=stat) word
    end if
    call lf_checkpoint(job, 2, [lf_array(state)], stat)
    call quick_exit(1)
  end subroutine

  ! For the list of a WRITE, which holds its unit's lock. `last` ends the attempt there.
  integer function saved(last)
    logical, intent(in) :: last

    call checkpoint()
    if (last) call raise(9)
    saved = 7
  end function

  subroutine save_within_writes()
    integer :: unit, twin

    write (0, *) saved(.false.)
    print *, saved(.false.)
    open (newunit=unit, file="records", form="unformatted", access="direct", recl=12)
    write (unit, rec=1) 1, saved(.false.), 2
    close (unit)
    open (newunit=unit, file="records_pipe", form="unformatted")
    write (unit) 1, saved(.false.), 2
    close (unit)
    open (20, file="lines")
    open (newunit=twin, file="lines")
    write (twin, "(a)") "buffered"
    write (20, "(a)") "buffered", "twice"
    write (20, *) saved(.true.)
  end subroutine

  ! Only FLUSH could reach the start of the line.
  subroutine save_within_line()
    open (20, file="line", access="stream", form="formatted")
    write (20, "(a)", advance="no") "buffered"
    write (20, *) saved(.true.)
  end subroutine

  ! A flush would end the file within a record, and the next attempt would append to that.
  subroutine save_within_record(access)
    character(*), intent(in) :: access

    open (20, file="records", access=access, form="unformatted")
    write (20) 1, saved(.true.)
  end subroutine

  subroutine start(routine)
    type(c_funptr), value :: routine
    integer(c_long) :: thread

    call pthread_create(thread, c_null_ptr, routine, c_null_ptr)
  end subroutine

  ! Stops if a checkpoint leaves one of the units unflushed.
  subroutine write_beside_changes()
    character(20) :: name
    integer :: step, unit

    do unit = 1000, 1200, 2
      write (name, "(a, i0)") "busy", unit
      open (unit, file=name, access="stream")
      open (unit + 1000, file=name, access="stream", action="read")
    end do
    call start(c_funloc(open_and_close))
    do step = 1, 100
      do unit = 1000, 1200, 2
        write (unit) "x"
      end do
      call checkpoint()
      do unit = 1000, 1200, 2
        read (unit + 1000) name(1:1)
      end do
    end do
  end subroutine
end module

program unit_forms
  use unit_cases
  implicit none
  character(20) :: name
  integer :: step = 0

  call lf_join(job)
  call lf_restore(job, step, [lf_array(state)])
  if (step == 0) then
    call get_command_argument(1, name)
    if (name /= "renumbered") call write_history()
    select case (name)
      case ("files")
        call write_all("file", DIRECT)
      case ("pipes")
        call write_all("pipe", STREAM)
      case ("terminal")
        call write_word(opened("terminal", STREAM, 2, 1, 3), STREAM, 2)
      case ("renumbered")
        write (7, "(a)") "buffered"
      case ("input")
        call read_around_checkpoint()
      case ("waiting")
        open (9, file="commands")
        call start(c_funloc(await_command))
        read (*, *) step
      case ("results")
        call start(c_funloc(write_results))
        do step = 1, 500
          call checkpoint()
        end do
      case ("closing")
        call save_beside_close()
      case ("read", "readwrite")
        call read_asynchronously(trim(name))
      case ("past_end")
        call read_past_end()
      case ("too_large")
        call checkpoint()
        call fail_to_write()
      case ("long_record", "read_back", "async_read_back")
        call write_to_full_file(name)
      case ("redirected")
        open (0, file="errors")
        open (6, file="output")
        print "(a)", "buffered"
      case ("within_writes")
        call save_within_writes()
      case ("sequential", "stream")
        call checkpoint()
        call save_within_record(name)
      case ("within_line")
        call checkpoint()
        call save_within_line()
      case ("early_changes")
        call start(c_funloc(open_and_close))
      case ("changes")
        call write_beside_changes()
    end select
    call checkpoint()
    call raise(9)
  end if
  call lf_leave(job)
end program
