! Where the memory of an argument lies. Only its declared type and its descriptor decide that.
module landfall2_memory
  use landfall2_c_api
  use landfall2_status
  implicit none
  private
  public :: lf_bytes, geometry, memory, view_array, view_bytes, is_lasting, packed, unpack_into
  public :: SOUND, STRIDED, flaw_status

  ! Memory that the program names by its address, and so vouches for.
  type :: lf_bytes
    private
    type(c_ptr) :: address = c_null_ptr
    integer(c_size_t) :: element_bytes = 1
    integer(c_int64_t) :: count = 0
  end type

  interface lf_bytes
    module procedure plain_bytes, elements_32, elements_64
  end interface

  ! Why a call may refuse an argument.
  enum, bind(c)
    enumerator :: SOUND, STRIDED, COMPONENT, NO_ADDRESS, BAD_SIZE
  end enum

  ! Where an array's elements lie. The last dimension runs fastest.
  type, bind(c) :: geometry
    type(c_ptr) :: lowest = c_null_ptr
    integer(c_size_t) :: bytes = 0, dimensions = 0
    integer(c_int64_t) :: extents(16) = 0, byte_strides(16) = 0
  end type

  ! An argument without its type.
  type :: memory
    type(c_ptr) :: address  ! Of the first element.
    integer(c_size_t) :: bytes, element_bytes
    type(c_ptr) :: tag = c_null_ptr
    logical :: contiguous = .true.
    ! It has an assumed size, or it is empty: gfortran describes some empty arrays in the same way.
    ! It counts as empty where another argument would show that to be wrong.
    logical :: unsized = .false.
    logical :: is_vouched_for = .false.
    integer :: flaw = SOUND
    type(geometry) :: place = geometry()
  end type

  interface
    subroutine find_geometry(array, element_bytes, found, byte_strides) &
      bind(c, name="lf_fortran2_geometry")
      import
      type(*), target :: array(..)
      integer(c_size_t), value :: element_bytes
      type(geometry), intent(out) :: found
      integer(c_int64_t), intent(in), optional :: byte_strides(*)
    end subroutine

    logical function lf_fortran2_strides(array, element_bytes, byte_strides) result(is_sound)
      import
      type(*), target :: array(..)
      integer(c_size_t), intent(in) :: element_bytes
      integer(c_int64_t), intent(out) :: byte_strides(*)
    end function

    subroutine copy_elements(array, first, element_bytes, packed, bytes, unpack) &
      bind(c, name="lf_fortran2_copy")
      import
      type(geometry), intent(in) :: array
      type(c_ptr), value :: first, packed
      integer(c_size_t), value :: element_bytes, bytes
      logical(c_bool), value :: unpack
    end subroutine
  end interface

contains

  type(lf_bytes) function plain_bytes(address, bytes) result(whole)
    type(c_ptr), value :: address
    integer(c_size_t), intent(in) :: bytes

    whole = elements_64(address, 1_c_size_t, int(bytes, c_int64_t))
  end function

  type(lf_bytes) function elements_32(address, bytes, count) result(whole)
    type(c_ptr), value :: address
    integer(c_size_t), intent(in) :: bytes
    integer(c_int32_t), intent(in) :: count

    whole = elements_64(address, bytes, int(count, c_int64_t))
  end function

  type(lf_bytes) function elements_64(address, bytes, count) result(whole)
    type(c_ptr), value :: address
    integer(c_size_t), intent(in) :: bytes
    integer(c_int64_t), intent(in) :: count

    whole%address = address
    whole%element_bytes = bytes
    whole%count = count
  end function

  type(memory) function view_bytes(given) result(view)
    type(lf_bytes), intent(in) :: given

    view = memory(given%address, 0, given%element_bytes, is_vouched_for=.true.)
    if (given%count < 0 .or. given%element_bytes < 0 .or. &
      given%count > huge(given%count) / max(given%element_bytes, 1_c_size_t)) then
      view%flaw = BAD_SIZE
      return
    end if
    view%bytes = given%count * given%element_bytes
    view%place = geometry(view%address, view%bytes, 1)
    view%place%extents(1) = given%count
    view%place%byte_strides(1) = given%element_bytes
    if (view%bytes > 0 .and. .not. c_associated(view%address)) view%flaw = NO_ADDRESS
  end function

  ! `element_bytes` and `tag` come from the declared type, since the descriptor may name another:
  ! gfortran describes a pointer dummy that was given z%re as all of `z`.
  type(memory) function view_array(array, element_bytes, tag) result(view)
    type(*), intent(in), target :: array(..)
    integer(c_size_t), intent(in) :: element_bytes
    type(c_ptr), value :: tag
    integer(c_size_t) :: count
    logical :: is_sound
#ifdef __GFORTRAN__
    integer(c_int64_t) :: byte_strides(15)

    is_sound = lf_fortran2_strides(array, element_bytes, byte_strides)
    call find_geometry(array, element_bytes, view%place, byte_strides)
#else

    is_sound = .true.
    call find_geometry(array, element_bytes, view%place)
#endif
    ! gfortran 12 gives no SIZE of an array whose last bound is -1, and its IS_CONTIGUOUS is true of
    ! a pointer to a component.
    count = product(view%place%extents(:view%place%dimensions))
    view%address = c_loc(array)
    view%bytes = count * element_bytes
    view%element_bytes = element_bytes
    view%tag = tag
    view%unsized = count == 0 .and. size(array, kind=c_size_t) < 0
    view%contiguous = .not. has_strides(view)
    if (view%bytes == 0) return
    if (.not. is_sound) view%flaw = COMPONENT
    if (.not. c_associated(view%address)) view%flaw = NO_ADDRESS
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

  ! Whether the library may keep the address after the call. Any other array may be the compiler's
  ! copy, also one that the program's own procedure was given.
  logical function is_lasting(array, job)
    type(memory), intent(in) :: array
    type(c_ptr), intent(in) :: job

    is_lasting = array%is_vouched_for .or. array%bytes == 0
    if (.not. is_lasting) is_lasting = c_is_allocated(job, array%place%lowest, array%place%bytes)
  end function

  integer(c_int) function flaw_status(flaw, name) result(status)
    integer, intent(in) :: flaw
    character(*), intent(in) :: name

    select case (flaw)
      case (STRIDED)
        status = rejected(name // " is not contiguous")
      case (COMPONENT)
        status = rejected(name // " is not contiguous, or gfortran does not tell where this " // &
          "component lies. Copy it into an array of its own, or give a blocking call " // &
          "cells%salt itself, with no pointer. Pass a parameterized type's array through a " // &
          "TARGET dummy of your own procedure")
      case (NO_ADDRESS)
        status = rejected(name // " is not allocated, or is a null pointer")
      case (BAD_SIZE)
        status = rejected(name // " is an lf_bytes whose size is negative or overflows 64 bits")
      case default
        status = LF_OK
    end select
  end function

  ! The array itself, or its copy in `room` if it has strides. A CONTIGUOUS dummy would not do:
  ! gfortran leaves a section unpacked if it has an associate name.
  type(memory) function packed(array, room)
    type(memory), intent(in) :: array
    integer(c_int8_t), allocatable, target, intent(out) :: room(:)

    packed = array
    if (array%contiguous .or. array%flaw /= SOUND) return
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
end module
