! Checkpoints of several arrays, whose types may differ: [lf_array(u), lf_array(mask)].
module landfall3_checkpoint
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  use landfall2_memory
  use landfall2_flush_units
  implicit none
  private
  public :: lf_array, array_of, lf_checkpoint, lf_restore, lf_saved_sizes
  public :: c_array, c_form, places_of, forms_of, one_status, note_fortran_caller  ! For the named calls.

  type, bind(c) :: c_array
    type(c_ptr) :: data
    integer(c_size_t) :: bytes
  end type

  type, bind(c) :: c_form
    type(c_ptr) :: tag
    integer(c_size_t) :: dimensions
    integer(c_int64_t) :: extents(16)
  end type

  ! Where a variable lies. It has no `stat`, so the call that takes it reports its flaw.
  type :: lf_array
    private
    ! If no function lf_array takes an argument, gfortran's error names this component.
    logical :: give_a_target_variable_of_intrinsic_type_or_lf_bytes = .true.
    type(c_array) :: place
    type(c_form) :: form
    integer :: flaw
  end type

  interface lf_checkpoint
    module procedure checkpoint_64, checkpoint_32
  end interface

  interface lf_restore
    module procedure restore_64, restore_32
  end interface

  interface
    subroutine note_fortran_caller() bind(c, name="lf_note_fortran_caller")
    end subroutine

    integer(c_int) function c_checkpoint(job, step, arrays, forms, count) &
      bind(c, name="lf_checkpoint_forms")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), value :: step
      type(c_array), intent(in) :: arrays(*)
      type(c_form), intent(in) :: forms(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_restore(job, step, arrays, forms, count, restored) &
      bind(c, name="lf_restore_forms")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), intent(inout) :: step
      type(c_array), intent(in) :: arrays(*)
      type(c_form), intent(in) :: forms(*)
      integer(c_size_t), value :: count
      logical(c_bool), intent(inout) :: restored
    end function

    integer(c_int) function c_saved_sizes(job, bytes, room, count) bind(c, name="lf_saved_sizes")
      import
      type(c_ptr), value :: job
      integer(c_size_t), intent(inout) :: bytes(*), count
      integer(c_size_t), value :: room
    end function
  end interface

contains

  type(lf_array) function array_of(variable) result(array)
    type(memory), intent(in) :: variable

    array%place = c_array(variable%address, variable%bytes)
    array%form = c_form(variable%tag, variable%place%dimensions, variable%place%extents)
    array%flaw = variable%flaw
    if (array%flaw == SOUND .and. .not. variable%contiguous) array%flaw = STRIDED
  end function

  function places_of(arrays) result(places)
    type(lf_array), intent(in) :: arrays(:)
    type(c_array) :: places(size(arrays))

    places = arrays%place
  end function

  function forms_of(arrays) result(forms)
    type(lf_array), intent(in) :: arrays(:)
    type(c_form) :: forms(size(arrays))

    forms = arrays%form
  end function

  integer(c_int) function one_status(array, name)
    type(lf_array), intent(in) :: array
    character(*), intent(in) :: name

    one_status = flaw_status(array%flaw, name)
  end function

  integer(c_int) function array_status(arrays) result(status)
    type(lf_array), intent(in) :: arrays(:)
    character(20) :: name
    integer :: i

    status = LF_OK
    do i = 1, size(arrays)
      if (arrays(i)%flaw == SOUND) cycle
      write (name, "(a, i0)") "array ", i
      status = flaw_status(arrays(i)%flaw, trim(name))
      return
    end do
  end function

  subroutine checkpoint_64(job, step, arrays, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(in) :: step
    type(lf_array), intent(in) :: arrays(:)
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = array_status(arrays)
    if (status == LF_OK) then
      call offer_flush_of_log()
      call note_fortran_caller()
      status = c_checkpoint(job%handle, step, places_of(arrays), forms_of(arrays), &
        size(arrays, kind=c_size_t))
    end if
    call conclude("lf_checkpoint", status, stat)
  end subroutine

  subroutine checkpoint_32(job, step, arrays, stat)
    type(lf_job), intent(in) :: job
    integer(c_int32_t), intent(in) :: step
    type(lf_array), intent(in) :: arrays(:)
    integer, intent(out), optional :: stat

    call checkpoint_64(job, int(step, c_int64_t), arrays, stat)
  end subroutine

  ! Leaves `step` and the arrays as they are if there is nothing to restore. Without TARGET,
  ! gfortran may assume that the call changes nothing that `arrays` points to.
  subroutine restore_64(job, step, arrays, restored, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(inout) :: step
    type(lf_array), intent(in), target :: arrays(:)
    logical, intent(out), optional :: restored
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    logical(c_bool) :: found

    found = .false.
    status = array_status(arrays)
    if (status == LF_OK) then
      status = c_restore(job%handle, step, places_of(arrays), forms_of(arrays), &
        size(arrays, kind=c_size_t), found)
    end if
    if (present(restored)) restored = found
    call conclude("lf_restore", status, stat)
  end subroutine

  subroutine restore_32(job, step, arrays, restored, stat)
    type(lf_job), intent(in) :: job
    integer(c_int32_t), intent(inout) :: step
    type(lf_array), intent(in), target :: arrays(:)
    logical, intent(out), optional :: restored
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: wide

    wide = step
    call restore_64(job, wide, arrays, restored, stat)
    step = int(wide, c_int32_t)
  end subroutine

  ! Leaves the entries of `bytes` beyond the saved arrays as they are.
  subroutine lf_saved_sizes(job, bytes, count, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(inout) :: bytes(:)
    integer, intent(out), optional :: count, stat
    integer(c_size_t) :: saved
    integer(c_int) :: status

    saved = 0
    status = c_saved_sizes(job%handle, bytes, size(bytes, kind=c_size_t), saved)
    if (present(count)) count = int(saved)
    call conclude("lf_saved_sizes", status, stat)
  end subroutine
end module
