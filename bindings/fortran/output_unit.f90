! What the library calls for a registered unit: a flush that notices lost bytes, and a seek.
module landfall2_output_unit
  use landfall2_c_api
  use landfall2_reopen
  implicit none
  private
  public :: output, output_of, length_of, flush_unit, seek_unit

  ! A registered path, of output_file.c.
  type, bind(c) :: output
    type(c_ptr) :: path, job
    integer(c_int64_t) :: checked
    integer(c_int) :: unit
    logical(c_bool) :: is_cut
    type(c_funptr) :: flush, seek
  end type

  interface
    type(c_ptr) function output_of(name) bind(c, name="lf_fortran_output_of")
      import
      character(kind=c_char), intent(in) :: name(*)
    end function

    logical(c_bool) function is_named(file, name) bind(c, name="lf_fortran_is_named")
      import
      type(output), intent(in) :: file
      character(kind=c_char), intent(in) :: name(*)
    end function

    integer(c_int64_t) function length_of(file) bind(c, name="lf_fortran_length")
      import
      type(output), intent(in) :: file
    end function

    logical(c_bool) function ends_within_line(file) bind(c, name="lf_fortran_ends_within_line")
      import
      type(output), intent(in) :: file
    end function

    logical(c_bool) function is_in_checkpoint() bind(c, name="lf_is_flushing_for_checkpoint")
      import
    end function

    type(c_ptr) function take_write_error() bind(c, name="lf_fortran_take_write_error")
      import
    end function

    logical(c_bool) function has_gap(file, is_text) bind(c, name="lf_fortran_has_gap")
      import
      type(output), intent(inout) :: file
      logical(c_bool), value :: is_text
    end function
  end interface

contains

  integer(c_int) function flush_unit(file) bind(c, name="")
    type(output), intent(inout) :: file
    character(256) :: message
    character(16) :: form
    integer(c_int64_t) :: size, length
    integer :: error
    type(c_ptr) :: write_error

    flush_unit = 1
    if (.not. finds_unit(file)) then
      call give_up(file, "it is open, but no longer as a unit")
      return
    end if
    if (.not. awaits_transfers(file%unit)) then
      call give_up(file, "an asynchronous transfer has failed. Is its disk full?")
      return
    end if
    ! gfortran reports no error here, but leaves errno.
    write_error = take_write_error()
    flush (file%unit, iostat=error, iomsg=message)
    write_error = take_write_error()
    if (c_associated(write_error)) then
      call give_up(file, text_at(write_error))
      return
    else if (error /= 0) then
      call give_up(file, trim(message))
      return
    end if

    inquire (file%unit, size=size, form=form)
    length = length_of(file)
    if (length >= 0 .and. length < size) then
      call give_up(file, "it is shorter than what was written to it. Was its disk full?")
      return
    else if (length >= 0 .and. file%is_cut) then
      if (has_gap(file, logical(form == "FORMATTED", c_bool))) then
        call give_up(file, "it has a gap of zero bytes. Was its disk full?")
        return
      else if (is_in_checkpoint()) then
        if (.not. is_at_end(file%unit)) then
          call give_up(file, "its unit is not at the end, where a restart would go on. Open it with &
          &position=""append"", or with action=""read"" if it is input. If it is written in place, &
          &call lf_register_uncut_output")
          return
        end if
      end if
    end if
    flush_unit = 0
  end function

  ! A FLUSH that met such an error would keep the unit locked. gfortran shows it only through ERR.
  logical function awaits_transfers(unit)
    integer, intent(in) :: unit
    character(16) :: is_asynchronous

    awaits_transfers = .false.
    inquire (unit, asynchronous=is_asynchronous)
    if (is_asynchronous == "YES") wait (unit, err=1)
    awaits_transfers = .true.
1   continue
  end function

  integer(c_int) function seek_unit(file, position) bind(c, name="")
    type(output), intent(inout) :: file
    integer(c_int64_t), value :: position
    character(256) :: message
    integer :: error
    logical :: appends

    file%checked = length_of(file)
    appends = is_at_end(file%unit)
    if (appends .or. position == file%checked) then
      call reopen(file%unit, text_at(file%path), "append", error, message)
      ! So that a CLOSE ends the line, as it would have.
      if (error == 0) then
        if (has_lines(file%unit)) then
          if (ends_within_line(file)) write (file%unit, "(a)", advance="no", iostat=error, iomsg=message) ""
        end if
      end if
    else if (position == 0) then
      call reopen(file%unit, text_at(file%path), "rewind", error, message)
    else
      error = 1
      message = "its unit is at neither end. Register it right after its OPEN"
    end if
    if (error /= 0) call give_up(file, trim(message))
    seek_unit = merge(1, 0, error /= 0)
  end function

  ! The number may have gone to another file, and the file to another number.
  logical function finds_unit(file)
    type(output), intent(inout) :: file
    character(4096) :: name
    integer :: error, number

    name = ""
    inquire (file%unit, name=name, iostat=error)
    finds_unit = is_named(file, trim(name) // c_null_char)
    if (finds_unit) return
    inquire (file=text_at(file%path), opened=finds_unit, number=number)
    if (finds_unit) file%unit = number
  end function

  subroutine give_up(file, why)
    type(output), intent(in) :: file
    character(*), intent(in) :: why

    call c_abort(file%job, "it cannot keep " // text_at(file%path) // ": " // why // c_null_char)
  end subroutine

  function text_at(address) result(text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable :: text
    character(kind=c_char), pointer :: letters(:)

    call c_f_pointer(address, letters, [c_strlen(address)])
    allocate (character(size(letters)) :: text)
    text = transfer(letters, text)
  end function
end module
