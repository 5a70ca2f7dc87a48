! Rank 0 writes to every kind of unit in each of 60 steps, with a checkpoint at every tenth. The
! arguments say whether it opens and registers `before`, `after` or `around` the restore, and the
! position of its OPENs.
! After a step, each rank runs the script at-RANK-STEP-ATTEMPT if there is one.
module recording_hooks
  use, intrinsic :: iso_fortran_env, only: int64
  implicit none
  integer, parameter :: hooked = 30

contains

  integer function flush_hooked() result(error)
    flush (hooked, iostat=error)
  end function

  integer function seek_hooked(position) result(error)
    integer(int64), intent(in) :: position

    close (hooked)
    open (hooked, file="hooked", position=merge("append", "rewind", position > 0), iostat=error)
  end function
end module

program recording_rank
  use landfall
  use recording_hooks
  implicit none
  integer, parameter :: styled = 20, reused = 21
  type(lf_job) :: job
  integer, target :: total = 0
  integer :: step = 0, text, records, stream, lines, dots, direct, queued, placed, bare, other
  character(8) :: order, position, attempt
  logical :: writes

  call get_command_argument(1, order)
  call get_command_argument(2, position)
  call get_environment_variable("LANDFALL_RESTARTS", attempt)
  call lf_join(job)
  writes = lf_rank(job) == 0
  call run_script()
  if (writes .and. order /= "after") call open_all()
  if (writes .and. order == "before") call register_all()
  call lf_restore(job, step, [lf_array(total)])
  if (writes .and. order == "after") call open_all()
  if (writes .and. order /= "before") call register_all()
  if (writes) call open_reused()
  do while (step < 60)
    step = step + 1
    total = total + step
    if (writes) call write_all()
    call lf_barrier(lf_world(job))
    if (mod(step, 10) == 0) call lf_checkpoint(job, step, [lf_array(total)])
    call run_script()
  end do
  call lf_leave(job)

contains

  subroutine open_all()
    open (newunit=other, status="scratch")  ! So that a lower number is free.
    open (newunit=text, file="text", position=position)
    open (styled, file="styled", position=position, action="write", recl=200, decimal="comma", &
      delim="quote", sign="plus", round="up")
    open (newunit=records, file="records", position=position, form="unformatted", convert="big_endian")
    open (newunit=stream, file="stream", position=position, access="stream")
    open (newunit=lines, file="lines", position=position, access="stream", form="formatted")
    open (newunit=dots, file="dots", position=position)
    open (newunit=queued, file="queued", position=position, form="unformatted", asynchronous="yes")
    open (newunit=direct, file="direct", access="direct", recl=8)
    open (newunit=placed, file="placed", access="stream")
    open (newunit=bare, file="bare", position=position, delim="none", carriagecontrol="none")
    open (hooked, file="hooked", position="append")
    close (other)
  end subroutine

  subroutine register_all()
    call lf_register_output(job, text)
    call lf_register_output(job, styled)
    call lf_register_output(job, bare)
    call lf_register_output(job, 6)
    call lf_register_output(job, records)
    call lf_register_output(job, stream)
    call lf_register_output(job, lines)
    call lf_register_output(job, dots)
    call lf_register_output(job, queued)
    call lf_register_output(job, direct)
    call lf_register_uncut_output(job, placed)
    call lf_register_output(job, "hooked", flush_hooked, seek_hooked)
    call lf_register_output(job, "brief")
    open (newunit=other, file="chatter")
    call lf_waive_output(job, "chatter")
    open (newunit=other, status="scratch")
  end subroutine

  subroutine open_reused()
    open (reused, file=merge("early", "later", step < 33), position=position)
    call lf_register_output(job, reused)
  end subroutine

  subroutine write_all()
    integer :: i
    namelist /state/ order

    write (bare, nml=state)
    write (bare, "(i0, a)") step, ";"
    write (text, "(i3000)") step
    inquire (styled, recl=i)
    write (styled, *) "step", i, step / 7.0
    write (records) (step, i = 1, 10000)
    write (stream) (step, i = 1, 10000)
    write (lines, "(i0)") step
    write (dots, "(i0, 1x)", advance="no") step
    write (queued) step
    write (direct, rec=mod(7 * step, 61)) step, total
    write (placed, pos=4 * (60 - step) + 1) step
    write (hooked, "(i0)") step
    open (newunit=other, file="brief", position="append")
    write (other, "(i0)") step
    close (other)
    if (step == 33) close (reused)
    if (step == 33) call open_reused()
    write (reused, "(i0)") step
    if (mod(step, 10) == 4) call flush_small()
  end subroutine

  ! So that a kill leaves something to cut off.
  subroutine flush_small()
    flush (styled)
    flush (lines)
    flush (dots)
    flush (queued)
    flush (hooked)
    flush (reused)
  end subroutine

  subroutine run_script()
    character(32) :: name
    logical :: is_there

    write (name, "(2(a, i0), 2a)") "at-", lf_rank(job), "-", step, "-", trim(attempt)
    inquire (file=name, exist=is_there)
    if (is_there) call execute_command_line(". ./" // name)
  end subroutine
end program
