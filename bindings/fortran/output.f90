! The program declares its output files, each by a unit or by a path.
module landfall2_output
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  use landfall2_output_unit
  use landfall2_reopen
  implicit none
  private
  public :: lf_register_output, lf_register_uncut_output, lf_rename_output, lf_remove_output, lf_waive_output

  interface lf_register_output
    module procedure register_unit, register_path
  end interface

  interface lf_register_uncut_output
    module procedure register_uncut_unit, register_uncut_path
  end interface

  ! Both give 0 if they have succeeded, as nf90_sync does.
  abstract interface
    integer function flush_hook()
    end function

    integer function seek_hook(position)
      import
      integer(c_int64_t), intent(in) :: position
    end function
  end interface

  interface
    integer(c_int) function c_register(job, path, flush, seek, context) bind(c, name="lf_register_output_path")
      import
      type(c_ptr), value :: job, context
      character(kind=c_char), intent(in) :: path(*)
      type(c_funptr), value :: flush, seek
    end function

    integer(c_int) function c_register_uncut(job, path, flush, context) bind(c, name="lf_register_uncut_output")
      import
      type(c_ptr), value :: job, context
      character(kind=c_char), intent(in) :: path(*)
      type(c_funptr), value :: flush
    end function

    integer(c_int) function c_rename(job, from, to) bind(c, name="lf_rename_output")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: from(*), to(*)
    end function

    integer(c_int) function c_remove(job, path) bind(c, name="lf_remove_output")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: path(*)
    end function

    integer(c_int) function c_waive(job, path) bind(c, name="lf_waive_output")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: path(*)
    end function
  end interface

contains

  subroutine register_unit(job, unit, stat)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: unit
    integer, intent(out), optional :: stat

    call conclude("lf_register_output", unit_status(job, unit, .true.), stat)
  end subroutine

  subroutine register_uncut_unit(job, unit, stat)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: unit
    integer, intent(out), optional :: stat

    call conclude("lf_register_uncut_output", unit_status(job, unit, .false.), stat)
  end subroutine

  integer(c_int) function unit_status(job, unit, may_cut) result(status)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: unit
    logical, intent(in) :: may_cut
    type(output), pointer :: file
    character(4096) :: name
    character(256) :: message
    character(16) :: access, action, position
    logical :: is_open, has_name
    integer(c_int64_t) :: size
    integer :: error, found

    inquire (unit, opened=is_open, named=has_name, name=name, access=access, action=action, &
      position=position, iostat=error)
    if (error /= 0) is_open = .false.
    if (.not. is_open .or. action == "READ") then
      status = rejected("the unit is not open for writing")
      return
    else if (.not. has_name) then
      status = rejected("the unit's file has no name")
      return
    end if
    if (name == "stdout" .or. name == "stderr") then
      ! Unless that is a file's name, it is a log, which needs nothing.
      inquire (file=name, number=found)
      status = LF_OK
      if (found /= unit) return
    end if
    status = record_status(job, name, file)
    if (status /= LF_OK) return
    file%unit = unit
    file%checked = max(length_of(file), 0_c_int64_t)
    ! A restart writes a direct file's records again in their places.
    file%is_cut = may_cut .and. access /= "DIRECT"
    if (.not. file%is_cut) then
      status = c_register_uncut(job%handle, trim(name) // c_null_char, c_funloc(flush_unit), c_loc(file))
      return
    end if
    ! Otherwise INQUIRE would not place a first line that is only begun at the end.
    if (length_of(file) == 0 .and. position /= "APPEND") then
      inquire (unit, size=size)
      if (size == 0) call reopen(unit, trim(name), "append", error, message)
      if (error /= 0) status = rejected(trim(message))
      if (error /= 0) return
    end if
    status = c_register(job%handle, trim(name) // c_null_char, c_funloc(flush_unit), c_funloc(seek_unit), &
      c_loc(file))
  end function

  subroutine register_path(job, path, flush, seek, stat)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: path
    procedure(flush_hook), optional :: flush
    procedure(seek_hook), optional :: seek
    integer, intent(out), optional :: stat
    type(output), pointer :: file
    type(c_funptr) :: seeks
    integer(c_int) :: status

    seeks = c_null_funptr
    if (present(seek)) seeks = c_funloc(run_seek)
    if (.not. present(flush)) then
      status = c_register(job%handle, trim(path) // c_null_char, c_null_funptr, seeks, c_null_ptr)
    else
      status = record_status(job, path, file)
      if (status == LF_OK) then
        file%flush = c_funloc(flush)
        if (present(seek)) file%seek = c_funloc(seek)
        status = c_register(job%handle, trim(path) // c_null_char, c_funloc(run_flush), seeks, c_loc(file))
      end if
    end if
    call conclude("lf_register_output", status, stat)
  end subroutine

  subroutine register_uncut_path(job, path, flush, stat)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: path
    procedure(flush_hook) :: flush
    integer, intent(out), optional :: stat
    type(output), pointer :: file
    integer(c_int) :: status

    status = record_status(job, path, file)
    if (status == LF_OK) then
      file%flush = c_funloc(flush)
      status = c_register_uncut(job%handle, trim(path) // c_null_char, c_funloc(run_flush), c_loc(file))
    end if
    call conclude("lf_register_uncut_output", status, stat)
  end subroutine

  subroutine lf_rename_output(job, from, to, stat)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: from, to
    integer, intent(out), optional :: stat

    call conclude("lf_rename_output", c_rename(job%handle, trim(from) // c_null_char, trim(to) // c_null_char), stat)
  end subroutine

  subroutine lf_remove_output(job, path, stat)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat

    call conclude("lf_remove_output", c_remove(job%handle, trim(path) // c_null_char), stat)
  end subroutine

  subroutine lf_waive_output(job, path, stat)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: path
    integer, intent(out), optional :: stat

    call conclude("lf_waive_output", c_waive(job%handle, trim(path) // c_null_char), stat)
  end subroutine

  integer(c_int) function record_status(job, path, file) result(status)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: path
    type(output), pointer, intent(out) :: file
    type(c_ptr) :: found

    found = output_of(trim(path) // c_null_char)
    call c_f_pointer(found, file)
    if (c_associated(found)) then
      file%job = job%handle
      status = LF_OK
    else
      status = rejected("cannot find the file " // trim(path))
    end if
  end function

  integer(c_int) function run_flush(file) bind(c, name="")
    type(output), intent(in) :: file
    procedure(flush_hook), pointer :: hook

    call c_f_procpointer(file%flush, hook)
    run_flush = int(hook(), c_int)
  end function

  integer(c_int) function run_seek(file, position) bind(c, name="")
    type(output), intent(in) :: file
    integer(c_int64_t), value :: position
    procedure(seek_hook), pointer :: hook

    call c_f_procpointer(file%seek, hook)
    run_seek = int(hook(position), c_int)
  end function
end module
