! Checkpoints that restore on any number of ranks:
! [lf_named("u", lf_grid_array(u), grid), lf_named("time", lf_array(time))].
module landfall3_checkpoint_named
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  use landfall2_flush_units
  use landfall3_grids, only: lf_decomposition, lf_grid_array, c_grid_array, stored, to_c, extents_of
  use landfall3_checkpoint, only: lf_array, c_array, c_form, places_of, forms_of, one_status, &
    note_fortran_caller
  implicit none
  private
  public :: lf_named, lf_checkpoint, lf_restore

  ! One more than the library takes, so that it refuses a name which was cut.
  integer, parameter :: NAME_LENGTH = 201

  type :: lf_named
    private
    character(NAME_LENGTH) :: name = ""
    logical :: has_grid = .false.
    type(lf_decomposition) :: grid
    type(lf_grid_array) :: box
    type(lf_array) :: whole
  end type

  type, bind(c) :: c_named_array
    type(c_ptr) :: name = c_null_ptr, decomposition = c_null_ptr
    type(c_grid_array) :: array
    type(c_ptr) :: form = c_null_ptr
  end type

  ! What a c_named_array points to.
  type :: pointees
    character(NAME_LENGTH + 1, c_char) :: name
    type(stored) :: storage
    type(c_form) :: form(1)
  end type

  interface lf_named
    module procedure name_box, name_whole
  end interface

  interface lf_checkpoint
    module procedure checkpoint_64, checkpoint_32
  end interface

  interface lf_restore
    module procedure restore_64, restore_32
  end interface

  interface
    integer(c_int) function c_checkpoint(job, step, arrays, count) bind(c, name="lf_checkpoint_named")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), value :: step
      type(c_named_array), intent(in) :: arrays(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_restore(job, step, arrays, count, restored) &
      bind(c, name="lf_restore_named")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), intent(inout) :: step
      type(c_named_array), intent(in) :: arrays(*)
      integer(c_size_t), value :: count
      logical(c_bool), intent(inout) :: restored
    end function
  end interface

contains

  type(lf_named) function name_box(name, array, decomposition) result(named)
    character(*), intent(in) :: name
    type(lf_grid_array), intent(in) :: array
    type(lf_decomposition), intent(in) :: decomposition

    named%name = name
    named%has_grid = .true.
    named%grid = decomposition
    named%box = array
  end function

  type(lf_named) function name_whole(name, array) result(named)
    character(*), intent(in) :: name
    type(lf_array), intent(in) :: array

    named%name = name
    named%whole = array
  end function

  integer(c_int) function describe(arrays, described, rooms) result(status)
    type(lf_named), intent(in) :: arrays(:)
    type(c_named_array), intent(out) :: described(:)
    type(pointees), intent(out), target :: rooms(:)
    type(c_array) :: place(1)
    integer :: i

    status = LF_OK
    do i = 1, size(arrays)
      block
        character(:), allocatable :: label

        label = "array '" // trim(arrays(i)%name) // "'"
        rooms(i)%name = trim(arrays(i)%name) // c_null_char
        described(i)%name = c_loc(rooms(i)%name)
        if (arrays(i)%has_grid) then
          described(i)%decomposition = arrays(i)%grid%handle
          status = to_c(arrays(i)%box, label, arrays(i)%grid, described(i)%array, rooms(i)%storage)
          associate (extents => extents_of(arrays(i)%box), form => rooms(i)%form(1))
            form = c_form(c_null_ptr, merge(size(extents), 0, described(i)%array%bytes /= 0), 0)
            form%extents(:size(extents)) = extents
          end associate
        else
          status = one_status(arrays(i)%whole, label)
          place = places_of([arrays(i)%whole])
          rooms(i)%form = forms_of([arrays(i)%whole])
          described(i)%array = c_grid_array(place(1)%data, place(1)%bytes, 0)
        end if
        described(i)%form = c_loc(rooms(i)%form)
      end block
      if (status /= LF_OK) return
    end do
  end function

  subroutine checkpoint_64(job, step, arrays, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(in) :: step
    type(lf_named), intent(in) :: arrays(:)
    integer, intent(out), optional :: stat
    type(c_named_array) :: described(size(arrays))
    type(pointees), target :: rooms(size(arrays))
    integer(c_int) :: status

    status = describe(arrays, described, rooms)
    if (status == LF_OK) then
      call offer_flush_of_log()
      call note_fortran_caller()
      status = c_checkpoint(job%handle, step, described, size(arrays, kind=c_size_t))
    end if
    call conclude("lf_checkpoint", status, stat)
  end subroutine

  subroutine checkpoint_32(job, step, arrays, stat)
    type(lf_job), intent(in) :: job
    integer(c_int32_t), intent(in) :: step
    type(lf_named), intent(in) :: arrays(:)
    integer, intent(out), optional :: stat

    call checkpoint_64(job, int(step, c_int64_t), arrays, stat)
  end subroutine

  ! Without TARGET, gfortran may assume that the call changes nothing that `arrays` points to.
  subroutine restore_64(job, step, arrays, restored, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(inout) :: step
    type(lf_named), intent(in), target :: arrays(:)
    logical, intent(out), optional :: restored
    integer, intent(out), optional :: stat
    type(c_named_array) :: described(size(arrays))
    type(pointees), target :: rooms(size(arrays))
    integer(c_int) :: status
    logical(c_bool) :: found

    found = .false.
    status = describe(arrays, described, rooms)
    if (status == LF_OK) status = c_restore(job%handle, step, described, size(arrays, kind=c_size_t), found)
    if (present(restored)) restored = found
    call conclude("lf_restore", status, stat)
  end subroutine

  subroutine restore_32(job, step, arrays, restored, stat)
    type(lf_job), intent(in) :: job
    integer(c_int32_t), intent(inout) :: step
    type(lf_named), intent(in), target :: arrays(:)
    logical, intent(out), optional :: restored
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: wide

    wide = step
    call restore_64(job, wide, arrays, restored, stat)
    step = int(wide, c_int32_t)
  end subroutine
end module
