! The calls that take variables of any type: lf_array and lf_broadcast.
!
! Only a polymorphic argument shows whether a derived type is plain. gfortran 12 loses the strides
! of one whose rank is assumed, so each rank has its own procedures.
module landfall_any_type
  use landfall_c_api
  use landfall_status
  use landfall_job
  use landfall_exchange
  implicit none
  private
  public :: lf_array, lf_broadcast, c_array, places_of, array_status, contents_status, lifetime_status

  enum, bind(c)
    enumerator :: PLAIN, SCATTERED, OWNS_MEMORY, MAY_POINT, LOST_STRINGS
  end enum

  ! What its descriptor leaves open about an array. The compiler's copies count from 0.
  enum, bind(c)
    enumerator :: NO_DOUBT, LIKE_COPY, RECORDS
  end enum

  integer, parameter :: wide = selected_char_kind("ISO_10646")

  type, bind(c) :: c_array
    type(c_ptr) :: data
    integer(c_size_t) :: bytes
  end type

  ! Where a variable lies. The variable needs the TARGET or POINTER attribute.
  type, bind(c) :: lf_array
    private
    type(c_array) :: place
    integer(c_int) :: form, doubt
    type(c_ptr) :: run_time_type
  end type

  interface lf_array
#ifdef __GFORTRAN__
    module procedure array_0
#define EACH_RANK "array.inc"
#include "each_rank.inc"
#else
    module procedure opaque_array
#endif
  end interface

  interface
    logical(c_bool) function points_outside(array) bind(c, name="lf_fortran_points_outside")
      import
      type(lf_array), intent(in) :: array
    end function

    logical(c_bool) function is_freed(data, bytes) bind(c, name="lf_fortran_is_freed")
      import
      type(c_ptr), value :: data
      integer(c_size_t), value :: bytes
    end function

    logical(c_bool) function is_on_stack(data) bind(c, name="lf_fortran_is_on_stack")
      import
      type(c_ptr), value :: data
    end function
  end interface

  interface lf_broadcast
    module procedure broadcast_0, broadcast_1, broadcast_2, broadcast_3, broadcast_4, broadcast_5
    module procedure broadcast_6, broadcast_7, broadcast_8, broadcast_9, broadcast_10, broadcast_11
    module procedure broadcast_12, broadcast_13, broadcast_14
  end interface

contains

  function places_of(arrays) result(places)
    type(lf_array), intent(in) :: arrays(:)
    type(c_array) :: places(size(arrays))

    places = arrays%place
  end function

  integer(c_int) function array_status(arrays) result(status)
    type(lf_array), intent(in) :: arrays(:)

    status = LF_OK
    if (any(arrays%form == SCATTERED)) then
      status = rejected("an array is not contiguous, or is a parameterized type's and needs " // &
        "bounds: sea%depth(1:n)")
    end if
    if (any(arrays%form == LOST_STRINGS)) then
      status = rejected("gfortran does not tell where the strings of this class(*) array lie; " // &
        "give lf_array the array of strings itself")
    end if
#if defined(__GFORTRAN__) && __GNUC__ >= 15
    if (any(arrays%doubt == RECORDS)) then
      status = rejected("an array is not contiguous, or is of a derived type, whose strides " // &
        "this gfortran does not tell: pass its elements one by one")
    end if
#endif
    if (any(arrays%form == OWNS_MEMORY)) then
      status = rejected("a derived type has an allocatable component or a final procedure; " // &
        "pass its components one by one")
    end if
  end function

  ! As array_status, for variables whose values are about to leave the process.
  integer(c_int) function contents_status(arrays) result(status)
    type(lf_array), intent(in) :: arrays(:)
    integer :: i

    status = array_status(arrays)
    do i = 1, size(arrays)
      if (points_outside(arrays(i))) then
        status = rejected("a derived type has a pointer component or a type parameter, or a " // &
          "part that was never set looks like one; set all of it, or pass its components one by one")
      end if
    end do
  end function

  ! For arrays that have passed array_status. lf_array may have been given a temporary.
  integer(c_int) function lifetime_status(arrays) result(status)
    type(lf_array), intent(in) :: arrays(:)
    integer :: i

    status = LF_OK
    do i = 1, size(arrays)
      if (is_freed(arrays(i)%place%data, arrays(i)%place%bytes)) then
        status = rejected("an array has been freed. It may be the compiler's copy of an " // &
          "expression, or of an array that is not contiguous")
      end if
#if defined(__GFORTRAN__) && __GNUC__ >= 14
      ! From this version on, cells%salt arrives as a copy.
      if (arrays(i)%doubt /= LIKE_COPY .or. arrays(i)%place%bytes == 0) cycle
      if (is_on_stack(arrays(i)%place%data)) then
        status = rejected("an array is not contiguous, or is a local one that counts from 0, " // &
          "as this gfortran's copies do: pass that as u(:)")
      end if
#endif
    end do
  end function

  ! Takes no derived type, since it cannot look at the components.
  type(lf_array) function opaque_array(variable) result(array)
    type(*), target :: variable(..)
    type(memory) :: bytes

    bytes = view(variable)
    array%place = c_array(bytes%address, bytes%bytes)
    array%doubt = NO_DOUBT
    array%run_time_type = c_null_ptr
    array%form = merge(OWNS_MEMORY, PLAIN, bytes%is_derived)
    if (bytes%unsized .or. .not. bytes%contiguous) array%form = SCATTERED
  end function

#ifdef __GFORTRAN__
  type(lf_array) function array_0(variable) result(array)
    class(*), target :: variable
    interface
      type(lf_array) function lf_fortran_scalar(variable)
        import :: lf_array
        class(*), target :: variable
      end function
    end interface

    select type (variable)
      type is (character(*))
        array = opaque_array(variable)
      type is (character(*, kind=wide))
        array = opaque_array(variable)
      class default
        array = lf_fortran_scalar(variable)
    end select
  end function
#endif

  subroutine broadcast_0(team, data, root, stat)
    type(lf_team), intent(in) :: team
    class(*), intent(inout), target :: data
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    type(lf_array) :: array
    type(memory) :: bytes
    integer(c_int8_t), pointer :: octets(:)
    integer(c_int) :: status

    array = lf_array(data)
    ! Members compare the types of numbers, and the sizes of the rest.
    select type (data)
      type is (integer(c_int8_t))
        bytes = view(data)
      type is (integer(c_int16_t))
        bytes = view(data)
      type is (integer(c_int32_t))
        bytes = view(data)
      type is (integer(c_int64_t))
        bytes = view(data)
      type is (real(c_float))
        bytes = view(data)
      type is (real(c_double))
        bytes = view(data)
      type is (complex(c_float_complex))
        bytes = view(data)
      type is (complex(c_double_complex))
        bytes = view(data)
      class default
        call c_f_pointer(array%place%data, octets, [array%place%bytes])
        bytes = view(octets)
        bytes%tag = c_null_ptr
    end select
    status = array_status([array])
    if (status == LF_OK .and. lf_rank(team) == root) then
      if (points_outside(array)) then
        ! Only the root can tell. With no bytes from it, the others fail too, and do not wait.
        bytes%place%bytes = 0
        status = exchange(team, BROADCAST, bytes, bytes, root)
        if (status == LF_OK .or. status == LF_MISMATCH) status = contents_status([array])
      end if
    end if
    if (status == LF_OK) status = exchange(team, BROADCAST, bytes, bytes, root)
    call conclude("lf_broadcast", status, stat)
  end subroutine

  integer(c_int) function broadcast_array(team, data, root) result(status)
    type(lf_team), intent(in) :: team
    type(memory), intent(in) :: data
    integer, intent(in) :: root

    if (data%is_derived) then
      status = rejected("data is an array of a derived type, or a pointer into one; pass each " // &
        "element or component")
    else
      status = exchange(team, BROADCAST, data, data, root)
    end if
  end function

#define EACH_RANK "broadcast.inc"
#include "each_rank.inc"
end module

! For polymorphic.c, which cannot tell one intrinsic type from another.
logical(c_bool) function lf_fortran_is_string(variable) result(is_string)
  use, intrinsic :: iso_c_binding, only: c_bool
  implicit none
  class(*), intent(in) :: variable

  select type (variable)
    type is (character(*))
      is_string = .true.
    type is (character(*, selected_char_kind("ISO_10646")))
      is_string = .true.
    class default
      is_string = .false.
  end select
end function
