! The calls that take variables of any type: lf_array and lf_broadcast.
!
! Only a polymorphic argument shows whether a derived type owns memory. gfortran 12 loses the strides
! of one whose rank is assumed, so each rank has its own procedures.
!
! From version 14 on, gfortran gives such an argument a copy of cells%salt, which looks like any array
! that counts from 0. There lf_array is polymorphic only if it is given `plain`.
#if defined(__GFORTRAN__) && __GNUC__ < 14
#define PLAIN_IS_OPTIONAL , optional
#else
#define PLAIN_IS_OPTIONAL
#endif
module landfall_any_type
  use landfall_c_api
  use landfall_status
  use landfall_job
  use landfall_exchange
  implicit none
  private
  public :: lf_array, lf_broadcast, c_array, places_of, array_status

  enum, bind(c)
    enumerator :: PLAIN, SCATTERED, OWNS_MEMORY, MAY_POINT, PLAIN_RECORDS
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
    integer(c_int) :: form
  end type

  interface lf_array
#ifdef __GFORTRAN__
    module procedure array_0
#define EACH_RANK "array.inc"
#include "each_rank.inc"
#endif
#if !defined(__GFORTRAN__) || __GNUC__ >= 14
    module procedure opaque_array
#endif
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
    if (any(arrays%form == SCATTERED)) status = rejected("an array is not contiguous")
#if defined(__GFORTRAN__) && __GNUC__ >= 15
    if (any(arrays%form == SCATTERED .or. arrays%form == PLAIN_RECORDS)) then
      status = rejected("an array is not contiguous, or is of a derived type, whose strides " // &
        "this gfortran does not tell: pass its elements one by one")
    end if
#endif
    if (any(arrays%form == MAY_POINT)) then
      status = rejected("gfortran does not tell whether a derived type has a pointer component " // &
        "or one sized by a type parameter, which would travel as an address. If it has none, " // &
        "give lf_array or lf_broadcast plain=.true.; otherwise pass its components one by one")
    end if
    if (any(arrays%form == OWNS_MEMORY)) then
      status = rejected("a derived type has an allocatable component or a final procedure; " // &
        "pass its components one by one")
    end if
  end function

  ! Takes no derived type, since it cannot look at the components.
  type(lf_array) function opaque_array(variable) result(array)
    type(*), target, asynchronous :: variable(..)
    type(memory) :: bytes
#ifdef __GFORTRAN__
    interface
      logical function lf_fortran_is_intrinsic(variable)
        type(*), target :: variable(..)
      end function
    end interface

    array%place = c_array(c_null_ptr, 0)
    array%form = MAY_POINT
    if (.not. lf_fortran_is_intrinsic(variable)) return
#endif

    bytes = kept(variable)
    array%place = c_array(bytes%address, bytes%bytes)
    array%form = merge(OWNS_MEMORY, PLAIN, bytes%is_derived)
    if (bytes%unsized .or. bytes%may_be_misplaced .or. .not. bytes%contiguous) array%form = SCATTERED
  end function

#ifdef __GFORTRAN__
  type(lf_array) function array_0(variable, plain) result(array)
    class(*), target :: variable
    logical, intent(in) PLAIN_IS_OPTIONAL :: plain

    array = scalar(variable, plain)
  end function

  type(lf_array) function scalar(variable, plain) result(array)
    class(*), target :: variable
    logical, intent(in), optional :: plain
    interface
      type(lf_array) function lf_fortran_scalar(variable, plain)
        import :: lf_array
        class(*), target :: variable
        logical, intent(in), optional :: plain
      end function
    end interface

    select type (variable)
      type is (character(*))
        array = opaque_array(variable)
      type is (character(*, kind=wide))
        array = opaque_array(variable)
      class default
        array = lf_fortran_scalar(variable, plain)
    end select
  end function
#endif

  subroutine broadcast_0(team, data, root, stat, plain)
    type(lf_team), intent(in) :: team
    class(*), intent(inout), target :: data
    integer, intent(in) :: root
    integer, intent(out), optional :: stat
    logical, intent(in), optional :: plain
    type(lf_array) :: array
    type(memory) :: bytes
    integer(c_int8_t), pointer :: octets(:)
    integer(c_int) :: status

#ifdef __GFORTRAN__
    array = scalar(data, plain)
#else
    array = lf_array(data)
#endif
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
