! The body of the module of waits and atomics for one WORD type.
use landfall2_c_api
use landfall2_status
use landfall2_job
implicit none
private
public :: lf_wait_until, lf_atomic_add, lf_atomic_swap, lf_atomic_compare_swap

interface lf_wait_until
  module procedure wait_until
end interface
interface lf_atomic_add
  module procedure add
end interface
interface lf_atomic_swap
  module procedure swap
end interface
interface lf_atomic_compare_swap
  module procedure compare_swap
end interface

interface
  integer(c_int) function c_add(job, word, value, target, old) &
    bind(c, name="lf_atomic_add_" // SUFFIX)
    import
    type(c_ptr), value :: job, word
    WORD, value :: value
    integer(c_int), value :: target
    WORD, intent(out), optional :: old
  end function

  integer(c_int) function c_swap(job, word, value, target, old) &
    bind(c, name="lf_atomic_swap_" // SUFFIX)
    import
    type(c_ptr), value :: job, word
    WORD, value :: value
    integer(c_int), value :: target
    WORD, intent(out), optional :: old
  end function

  integer(c_int) function c_compare_swap(job, word, expected, value, target, old) &
    bind(c, name="lf_atomic_compare_swap_" // SUFFIX)
    import
    type(c_ptr), value :: job, word
    WORD, value :: expected, value
    integer(c_int), value :: target
    WORD, intent(out), optional :: old
  end function

  integer(c_int) function c_wait_until(job, word, compare, value, seen) &
    bind(c, name="lf_wait_until_" // SUFFIX)
    import
    type(c_ptr), value :: job, word
    integer(c_int), value :: compare
    WORD, value :: value
    WORD, intent(out), optional :: seen
  end function
end interface

contains

subroutine wait_until(job, word, compare, value, seen, stat)
  type(lf_job), intent(in) :: job
  WORD, intent(inout), target :: word
  integer, intent(in) :: compare
  WORD, intent(in) :: value
  WORD, intent(out), optional :: seen
  integer, intent(out), optional :: stat

  call conclude("lf_wait_until", c_wait_until(job%handle, c_loc(word), compare, value, seen), stat)
end subroutine

subroutine add(job, word, value, target, old, stat)
  type(lf_job), intent(in) :: job
  WORD, intent(inout), target :: word
  WORD, intent(in) :: value
  integer, intent(in) :: target
  WORD, intent(out), optional :: old
  integer, intent(out), optional :: stat

  call conclude("lf_atomic_add", c_add(job%handle, c_loc(word), value, target, old), stat)
end subroutine

subroutine swap(job, word, value, target, old, stat)
  type(lf_job), intent(in) :: job
  WORD, intent(inout), target :: word
  WORD, intent(in) :: value
  integer, intent(in) :: target
  WORD, intent(out), optional :: old
  integer, intent(out), optional :: stat

  call conclude("lf_atomic_swap", c_swap(job%handle, c_loc(word), value, target, old), stat)
end subroutine

subroutine compare_swap(job, word, expected, value, target, old, stat)
  type(lf_job), intent(in) :: job
  WORD, intent(inout), target :: word
  WORD, intent(in) :: expected, value
  integer, intent(in) :: target
  WORD, intent(out), optional :: old
  integer, intent(out), optional :: stat

  call conclude("lf_atomic_compare_swap", &
    c_compare_swap(job%handle, c_loc(word), expected, value, target, old), stat)
end subroutine

#undef WORD
#undef SUFFIX
