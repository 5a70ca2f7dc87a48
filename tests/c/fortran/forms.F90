! Every form of array in every call. A call must do to it what it does to a plain array, and touch
! no neighbour. Where a form may be refused, the refusal must change nothing.
module test_forms
  use test_support
  implicit none
  private
  public :: all_forms, column, n

  integer, parameter :: n = 2 * ranks, calls = 35
  real(real64), parameter :: unset = -1

  ! Its size is no multiple of a complex number's.
  type :: cell
    real(real64) :: depth = unset, salt = unset
    complex(real64) :: wave = unset
    real(real64) :: layers(3) = unset
  end type

  type :: ocean
    type(cell), allocatable :: cells(:)
  end type

  type :: column(length)
    integer, len :: length
    real(real64) :: values(length)
  end type

  ! The arrays that the forms select from.
  real(real64), target :: plain(n), shifted(-n:-1), fixed_from_zero(0:n - 1), table(3, n)
  real(real64), allocatable, target :: from_zero(:), assigned(:, :)
  type(cell), target :: fixed(n), haloed(n + 2), sheet(3, ranks)
  type(cell), allocatable, target :: cells(:)
  type(cell), pointer :: pointed(:)
  class(cell), allocatable, target :: dynamic(:)
  type(ocean), target :: sea
  complex(real64), target :: waves(n)
  real(real64), pointer :: salt(:)
  complex(real64), pointer :: wave(:, :)

  ! The other side of each call.
  real(real64), pointer, contiguous :: reals(:)
  complex(real64), pointer, contiguous :: complexes(:)
  integer(int64), pointer, contiguous :: signal(:)

  complex(real64) :: right(n + ranks * n, calls, 2)
  logical :: known(calls, 2) = .false.
  integer :: form = 0

contains

  subroutine all_forms(water)
    type(column(n)), target :: water

    allocate (from_zero(0:n - 1), source=unset)
    allocate (cells(n), pointed(n), dynamic(n), sea%cells(n))
    plain = unset
    shifted = unset
    table = unset
    assigned = reshape(plain, [2, ranks])
    waves = unset
    salt => cells%salt
    wave => sheet(1:3:2, :)%wave
    call lf_allocate(job, reals, ranks * n)
    call lf_allocate(job, complexes, ranks * n)
    call lf_allocate(job, signal, 1)
    call real_forms(cells, table(2, :), salt, water)
    call complex_forms()
    call section_of_pointer(salt)
    call results_of_functions()
    deallocate (from_zero, assigned, cells, pointed, dynamic, sea%cells)
  end subroutine

  ! MAY_REFUSE names the calls that need not take a form.
  subroutine real_forms(dummy_cells, dummy_row, dummy_pointer, water)
    type(column(n)), target :: water
    type(cell), target :: dummy_cells(:)
    real(real64), target :: dummy_row(:)
    real(real64), pointer :: dummy_pointer(:)
    real(real64), pointer :: near(:), haloed_salt(:), counted_from_zero(:)

    near => pointed%salt
    haloed_salt => haloed%salt
    counted_from_zero(0:) => plain
#define OTHER reals
#define VALUES(x) real(x)
#define ARRAY plain
#define MAY_REFUSE ""
#include "form.inc"
#define ARRAY shifted
#define MAY_REFUSE ""
#include "form.inc"
#define ARRAY from_zero
#define MAY_REFUSE ""
#include "form.inc"
#define ARRAY plain(n:1:-1)
#define MAY_REFUSE "start save"
#include "form.inc"
#define ARRAY table(2:2, :)
#define MAY_REFUSE "start save"
#include "form.inc"
#define ARRAY dummy_row
#define MAY_REFUSE "start save"
#include "form.inc"
#define ARRAY fixed%salt
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY cells%salt
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY cells(1:n)%layers(2)
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY pointed%salt
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY sea%cells%salt
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY dynamic%salt
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY dummy_cells%salt
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY dummy_pointer
#define MAY_REFUSE "other broadcast plan start save"
#include "form.inc"
#define ARRAY near
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY haloed_salt(2:n + 1)
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY counted_from_zero
#define MAY_REFUSE ""
#include "form.inc"
    associate (part => counted_from_zero(0:n - 1))
#define ARRAY part
#define MAY_REFUSE ""
#include "form.inc"
    end associate
#define ARRAY fixed_from_zero
#define MAY_REFUSE ""
#include "form.inc"
#define ARRAY water%values
#define MAY_REFUSE ""
#include "form.inc"
#define ARRAY assigned
#define MAY_REFUSE ""
#include "form.inc"
    associate (named => sea%cells%salt)
#define ARRAY named
#define MAY_REFUSE "plan start save"
#include "form.inc"
    end associate
#undef OTHER
#undef VALUES
  end subroutine

  subroutine complex_forms()
    complex(real64), pointer :: near(:, :)

    near => sheet(1:3:2, :)%wave
#define OTHER complexes
#define VALUES(x) x
#define ARRAY waves
#define MAY_REFUSE ""
#include "form.inc"
#define ARRAY cells%wave
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY sheet(1:3:2, :)%wave
#define MAY_REFUSE "plan start save"
#include "form.inc"
#define ARRAY wave
#define MAY_REFUSE "other broadcast plan start save"
#include "form.inc"
#define ARRAY near
#define MAY_REFUSE "plan start save"
#include "form.inc"
  end subroutine

  ! Not one of the forms, since gfortran 12 also misplaces the test's own stores to it.
  subroutine section_of_pointer(far)
    real(real64), pointer :: far(:)
    integer :: stat(6)

    reals = 1
    call lf_alltoall(world, reals(:ranks), far(2:ranks + 1), stat(1))
    call lf_allgather(world, far(2:2), reals(:ranks), stat(2))
    call lf_allreduce(world, far(2:3), LF_SUM, stat(3))
    call lf_broadcast(world, far(2:3), root, stat(4))
    call lf_put(job, reals(:2), far(2:3), me, stat(5))
    call lf_get(job, far(2:2), reals(:1), me, stat(6))
    call check(all(stat == LF_INVALID_ARGUMENT) .and. all(is_unset(cells)), "refused sections")
  end subroutine

  ! gfortran keeps the bounds of these, so they count from 0 as its copies do.
  subroutine results_of_functions()
    type(lf_plan) :: plan
    real(real64), pointer, contiguous :: heap(:)
    integer :: each

    call lf_allocate(job, heap, n)
    do each = 1, 4
      if (each == 1) call lf_plan_alltoall(world, rows_from_zero(), reals(:n), plan)
      if (each == 2) call lf_plan_alltoall(world, strided_from_zero(), reals(:n), plan)
      if (each == 3) call lf_plan_alltoall(world, dense_from_zero(plain), reals(:n), plan)
      if (each == 4) call lf_plan_alltoall(world, dense_from_zero(heap), reals(:n), plan)
      plain = me + each
      heap = me + each
      table(1, :) = me + each
      call lf_plan_start(plan)
      call lf_plan_wait(plan)
      call lf_plan_free(plan)
      call check(all(nint(reals(:n:2)) == peers + each), "a plan on a function's result")
    end do
  end subroutine

  function rows_from_zero() result(rows)
    real(real64), pointer :: rows(:, :)

    rows(0:1, 1:ranks) => plain
  end function

  function dense_from_zero(array) result(row)
    real(real64), target :: array(:)
    real(real64), pointer :: row(:)

    row(0:) => array
  end function

  function strided_from_zero() result(row)
    real(real64), pointer :: row(:)

    row(0:) => table(1, :)
  end function

  function numbered(first, count)
    integer, intent(in) :: first, count
    complex(real64) :: numbered(count)
    integer :: i

    numbered = [(cmplx(1000 * me + first + i, i, real64), i = 1, count)]
  end function

  ! The first form of each type is the plain one, whose outcome counts as right.
  subroutine judge(number, stat, may_refuse, before, after)
    integer, intent(in) :: number, stat
    logical, intent(in) :: may_refuse
    complex(real64), intent(in) :: before(:), after(:)
    character(80) :: what
    type(lf_error) :: error
    integer :: type

    write (what, "(3(a, i0))") "form ", form, " in call ", number, ", with stat ", stat
    type = merge(2, 1, nint(aimag(before(1))) /= 0)
    if (.not. known(number, type)) right(:, number, type) = after
    known(number, type) = .true.
    if (stat == LF_OK) then
      call check(all(abs(after - right(:, number, type)) < 0.5), "right values: " // what)
    else
      error = lf_last_error()
      call check(may_refuse .and. stat == LF_INVALID_ARGUMENT, trim(what) // ": " // error%message)
      call check(all(abs(after - before) < 0.5), "unchanged values: " // what)
    end if
    call check(all(abs([plain, shifted, table, from_zero] - unset) < 0.5) &
      .and. all(abs(waves - unset) < 0.5) .and. all(is_unset(sheet)) .and. all(is_unset(dynamic)) &
      .and. all(is_unset([fixed, haloed, cells, pointed, sea%cells])), &
      "untouched neighbours: " // what)
  end subroutine

  elemental logical function is_unset(one)
    type(cell), intent(in) :: one

    is_unset = all(abs([one%depth, one%salt, one%layers] - unset) < 0.5) &
      .and. abs(one%wave - unset) < 0.5
  end function
end module

program fortran_forms
  use test_support
  use test_forms
  implicit none
  type(column(n)), target :: water

  call lf_join(job)
  world = lf_world(job)
  me = lf_rank(job)
  call all_forms(water)
  call lf_leave(job)
end program
