! The part of the array calls that is the same for every element type.
module landfall_exchange
  use landfall_c_api
  use landfall_status
  use landfall_job
  implicit none
  private
  public :: lf_layout, memory, view, kept, lf_fortran_is_copy
  public :: exchange, allreduce, reserve, copy_status, size_status, packed, unpack_into

  ! Where each member's block lies, in elements. Offsets count from 0, as in MPI.
  type :: lf_layout
    private
    integer(c_int64_t), allocatable :: counts(:), offsets(:)
    integer :: dimensions = 0  ! Of its boxes, if it has any.
  end type

  interface lf_layout
    module procedure layout_32, layout_64, boxes_32, boxes_64
  end interface

  ! Where an array's elements lie. The last dimension runs fastest.
  type, bind(c) :: geometry
    type(c_ptr) :: lowest = c_null_ptr
    integer(c_size_t) :: bytes = 0, dimensions = 0
    integer(c_int64_t) :: extents(16) = 0, byte_strides(16) = 0
  end type

  type, bind(c) :: element
    integer(c_size_t) :: bytes
    type(c_ptr) :: tag
    logical(c_bool) :: is_derived
  end type

  interface
    type(element) function element_of(array) bind(c, name="lf_fortran_element")
      import
      type(*), target :: array(..)
    end function

    subroutine find_geometry(array, found, byte_strides) bind(c, name="lf_fortran_geometry")
      import
      type(*), target :: array(..)
      type(geometry), intent(out) :: found
      integer(c_int64_t), intent(in), optional :: byte_strides(*)
    end subroutine

    logical function lf_fortran_is_copy(array)
      type(*), target :: array(..)
    end function

    subroutine lf_fortran_strides(array, byte_strides, is_component)
      import
      type(*), target :: array(..)
      integer(c_int64_t), intent(out) :: byte_strides(*)
      logical, intent(out) :: is_component
    end subroutine

    subroutine note_plan(plan, send, send_bytes, receive, receive_bytes) &
      bind(c, name="lf_fortran_note_plan")
      import
      type(c_ptr), value :: plan, send, receive
      integer(c_size_t), value :: send_bytes, receive_bytes
    end subroutine

    subroutine copy_elements(array, first, element_bytes, packed, bytes, unpack) &
      bind(c, name="lf_fortran_copy")
      import
      type(geometry), intent(in) :: array
      type(c_ptr), value :: first, packed
      integer(c_size_t), value :: element_bytes, bytes
      logical(c_bool), value :: unpack
    end subroutine
  end interface

  ! An array without its type.
  type :: memory
    type(c_ptr) :: address
    integer(c_size_t) :: bytes, element_bytes
    type(c_ptr) :: tag
    logical :: is_derived, contiguous
    ! It has an assumed size, or it is empty: gfortran describes some empty arrays in the same way.
    ! It counts as empty where another argument would show that to be wrong.
    logical :: unsized
    ! It is a pointer to a component, or a section of one. gfortran 12 gives salt(2:5) the address
    ! that it would have in a dense array, and nothing tells that from the whole of `salt`.
    logical :: may_be_misplaced = .false.
    type(geometry) :: place = geometry()
  end type

contains

  type(lf_layout) function layout_32(counts, offsets) result(layout)
    integer(c_int32_t), intent(in) :: counts(:)
    integer(c_int32_t), intent(in), optional :: offsets(:)

    allocate (layout%counts, source=int(counts, c_int64_t))
    if (present(offsets)) allocate (layout%offsets, source=int(offsets, c_int64_t))
  end function

  type(lf_layout) function layout_64(counts, offsets) result(layout)
    integer(c_int64_t), intent(in) :: counts(:)
    integer(c_int64_t), intent(in), optional :: offsets(:)

    allocate (layout%counts, source=counts)
    if (present(offsets)) allocate (layout%offsets, source=offsets)
  end function

  ! counts(:, m) and offsets(:, m) have an entry for each dimension of member m - 1's box.
  type(lf_layout) function boxes_64(counts, offsets) result(layout)
    integer(c_int64_t), intent(in) :: counts(:, :), offsets(:, :)

    layout = layout_64([counts(size(counts, 1):1:-1, :)], [offsets(size(offsets, 1):1:-1, :)])
    layout%dimensions = size(counts, 1)
  end function

  type(lf_layout) function boxes_32(counts, offsets) result(layout)
    integer(c_int32_t), intent(in) :: counts(:, :), offsets(:, :)

    layout = boxes_64(int(counts, c_int64_t), int(offsets, c_int64_t))
  end function

  type(c_shape) function array_of(place)
    type(geometry), intent(in), target :: place

    array_of = c_shape(place%dimensions, c_loc(place%extents), c_loc(place%byte_strides))
  end function

  type(memory) function view(array)
    type(*), intent(in), target :: array(..)
    type(element) :: each
    type(geometry) :: place
    integer(c_size_t) :: count
    integer(c_int64_t) :: byte_strides(15)
    logical :: is_component

    each = element_of(array)
#ifdef __GFORTRAN__
    call lf_fortran_strides(array, byte_strides, is_component)
    call find_geometry(array, place, byte_strides)
#else
    is_component = .false.
    call find_geometry(array, place)
#endif
    ! gfortran 12 gives no SIZE of an array whose last bound is -1, and its IS_CONTIGUOUS is true of
    ! a pointer to a component.
    count = product(place%extents(:place%dimensions))
    view = memory(c_loc(array), count * each%bytes, each%bytes, each%tag, each%is_derived, &
      contiguous=.true., unsized=count == 0 .and. size(array, kind=c_size_t) < 0, place=place)
    view%contiguous = .not. has_strides(view)
    view%may_be_misplaced = is_component .and. (count == 1 .or. .not. view%contiguous)
  end function

  ! For a plan, which keeps the address.
  type(memory) function kept(array)
    type(*), intent(in), target :: array(..)

    kept = view(array)
#ifdef __GFORTRAN__
    if (lf_fortran_is_copy(array)) kept%may_be_misplaced = .true.
#endif
  end function

  ! Runs a collective, or plans it if `plan` is present.
  integer(c_int) function exchange(team, pattern, send, receive, root, from, into, plan) &
    result(status)
    type(lf_team), intent(in) :: team
    integer(c_int), intent(in) :: pattern
    type(memory), intent(in), target :: send, receive
    integer, intent(in), optional :: root
    type(lf_layout), intent(in), optional, target :: from, into
    type(lf_plan), intent(out), optional :: plan
    type(c_exchange) :: description
    logical :: uses_layouts

    description = c_exchange(pattern, 0, send%place%lowest, send%place%bytes, &
      receive%place%lowest, receive%place%bytes, c_layout(), c_layout(), send%element_bytes, &
      send%tag, c_shape(), c_shape())
    if (.not. send%contiguous) description%send_array = array_of(send%place)
    if (.not. receive%contiguous) description%receive_array = array_of(receive%place)
    if (present(root)) description%root = root
    uses_layouts = c_associated(team%handle)
    if (present(root)) uses_layouts = uses_layouts .and. root == lf_rank(team)

    status = size_status(send%unsized .and. receive%unsized &
      .and. .not. (present(from) .or. present(into)))
    if (send%may_be_misplaced .or. receive%may_be_misplaced) status = misplaced()
    if (uses_layouts .and. present(from)) then
      call describe(from, "from", send%place, description%send_layout, description%send_array)
    end if
    if (uses_layouts .and. present(into)) then
      call describe(into, "into", receive%place, description%receive_layout, &
        description%receive_array)
    end if
    if (status /= LF_OK) return

    if (present(plan)) then
      status = c_plan_exchange(team%handle, description, plan%handle)
      if (status == LF_OK) then
        call note_plan(plan%handle, send%place%lowest, bytes_in_use(send, from), &
          receive%place%lowest, bytes_in_use(receive, into))
      end if
    else
      status = c_run(team%handle, description)
    end if

  contains

    subroutine describe(layout, name, place, pointers, array)
      type(lf_layout), intent(in), target :: layout
      character(*), intent(in) :: name
      type(geometry), intent(in), target :: place
      type(c_layout), intent(out) :: pointers
      type(c_shape), intent(inout) :: array
      integer :: each

      each = max(layout%dimensions, 1)
      if (allocated(layout%counts)) then
        pointers%counts = entries(layout%counts, each, name // "'s counts")
      end if
      if (allocated(layout%offsets)) then
        pointers%offsets = entries(layout%offsets, each, name // "'s offsets")
      end if
      if (layout%dimensions == 0) return
      if (layout%dimensions /= place%dimensions) then
        status = rejected(name // "'s boxes need one entry for each dimension of the array")
      end if
      array = array_of(place)
      array%boxes = .true.
    end subroutine

    type(c_ptr) function entries(values, each, name)
      integer(c_int64_t), intent(in), target :: values(:)
      integer, intent(in) :: each
      character(*), intent(in) :: name

      entries = c_null_ptr
      if (size(values) /= each * lf_size(team)) then
        status = rejected(name // " need one entry for each member of the team")
      else if (any(values < 0)) then
        status = rejected(name // " have a negative entry")
      else
        entries = c_loc(values)
      end if
    end function
  end function

  ! A program may free an array in which no block lies.
  integer(c_size_t) function bytes_in_use(array, layout) result(bytes)
    type(memory), intent(in) :: array
    type(lf_layout), intent(in), optional :: layout
    integer :: each

    bytes = array%place%bytes
    if (.not. present(layout)) return
    if (.not. allocated(layout%counts)) return
    each = max(layout%dimensions, 1)
    if (all(any(reshape(layout%counts, [each, size(layout%counts) / each]) == 0, dim=1))) bytes = 0
  end function

  logical function has_strides(array)
    type(memory), intent(in) :: array
    integer(c_int64_t) :: dense
    integer(c_size_t) :: i

    has_strides = .false.
    if (array%bytes == 0) return
    dense = array%element_bytes
    do i = array%place%dimensions, 1, -1
      if (array%place%extents(i) > 1 .and. array%place%byte_strides(i) /= dense) has_strides = .true.
      dense = dense * array%place%extents(i)
    end do
  end function

  ! Each element is `parts` values of the type `scalar`.
  integer(c_int) function allreduce(team, values, parts, scalar, reduction) result(status)
    type(lf_team), intent(in) :: team
    type(memory), intent(in) :: values
    integer, intent(in) :: parts, scalar, reduction
    type(geometry), target :: place

    status = size_status(values%unsized)
    if (values%may_be_misplaced) status = misplaced()
    if (parts > 1 .and. reduction /= LF_SUM) then
      status = rejected("reduction must be LF_SUM for complex values")
    end if
    if (status /= LF_OK) return
    place = values%place
    place%dimensions = place%dimensions + 1
    place%extents(place%dimensions) = parts
    place%byte_strides(place%dimensions) = values%element_bytes / parts
    status = c_allreduce(team%handle, place%lowest, place%bytes, array_of(place), scalar, reduction)
  end function

  ! Allocates the memory for an array of the given rank.
  integer(c_int) function reserve(job, rank, extents, element_bytes, symmetric, address) &
    result(status)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: rank
    integer(c_int64_t), intent(in) :: extents(:)
    integer(c_size_t), intent(in) :: element_bytes
    logical, intent(in), optional :: symmetric
    type(c_ptr), intent(out) :: address
    type(lf_error) :: error
    logical :: is_private

    address = c_null_ptr
    if (size(extents) /= rank) then
      status = rejected("extents needs one entry for each dimension of the array")
    else if (any(extents < 0)) then
      status = rejected("extents has a negative entry")
    else if (product(real(extents, c_double)) >= 2.0_c_double**62) then
      status = rejected("the product of extents overflows 64 bits")
    else
      is_private = .false.
      if (present(symmetric)) is_private = .not. symmetric
      if (is_private) then
        address = c_allocate_private(job%handle, product(extents), element_bytes)
      else
        address = c_allocate(job%handle, product(extents), element_bytes)
      end if
      status = LF_OK
      if (c_associated(address)) return
      error = lf_last_error()
      status = error%status
    end if
  end function

  ! The array itself, or its copy in `room` if it has strides. A CONTIGUOUS dummy would not do:
  ! gfortran leaves a section unpacked if it has an associate name.
  type(memory) function packed(array, room)
    type(memory), intent(in) :: array
    integer(c_int8_t), allocatable, target, intent(out) :: room(:)

    packed = array
    if (array%contiguous .or. array%may_be_misplaced) return
    allocate (room(array%bytes))
    packed%address = c_loc(room)
    packed%contiguous = .true.
    call copy_elements(array%place, array%address, array%element_bytes, packed%address, &
      array%bytes, .false._c_bool)
  end function

  subroutine unpack_into(array, copy)
    type(memory), intent(in) :: array, copy

    if (array%contiguous) return
    call copy_elements(array%place, array%address, array%element_bytes, copy%address, &
      array%bytes, .true._c_bool)
  end subroutine

  ! Whether a one-sided call can copy between the two.
  integer(c_int) function copy_status(destination, source) result(status)
    type(memory), intent(in) :: destination, source

    status = size_status(destination%unsized .and. source%unsized)
    if (destination%bytes /= source%bytes) then
      status = rejected("destination and source have different sizes")
    end if
    if (.not. destination%contiguous) status = rejected("destination is not contiguous")
    if (.not. source%contiguous) status = rejected("source is not contiguous")
    if (destination%may_be_misplaced .or. source%may_be_misplaced) status = misplaced()
  end function

  integer(c_int) function misplaced() result(status)
    status = rejected("gfortran does not tell for certain where this component lies. Give a " // &
      "plan an array of its own, by its name and not as a function's result, and other calls " // &
      "cells%salt itself, with no pointer. A parameterized type's needs bounds: sea%depth(1:n)")
  end function

  integer(c_int) function size_status(unknown) result(status)
    logical, intent(in) :: unknown

    status = LF_OK
    if (unknown) status = rejected("an array has an assumed size: pass a section such as a(1:n)")
  end function
end module
