! The judge of test_forms.py. A form selects some words of a variable, which is all words of 8 bytes.
! A call must do to these what it does to a plain array, and must touch no other word. A refusal
! must change nothing. Rank 0 prints each call's family and outcome.
module forms
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use landfall
  implicit none
  integer, parameter :: n = 4, root = 1, last_call = 39, left_out = -1, not_made = -2
  integer, parameter :: first_calls(*) = [1, 11, 22, 23, 25, 26, 32, 38]
  character(*), parameter :: families(*) = [character(10) :: "send", "receive", "broadcast", &
    "start_put", "start_get", "remote", "plan", "checkpoint"]

  type :: cell
    real(real64) :: depth, salt, heat
  end type

  type(lf_job) :: job
  type(lf_team) :: world
  type(lf_plan) :: plan
  type(lf_transfer) :: transfer
  integer :: me, peer, number, stat, step
  ! The other side of each call, as two types.
  real(real64), pointer, contiguous :: reals(:)
  complex(real64), pointer, contiguous :: complexes(:)
  integer(int64), pointer, contiguous :: signal(:)

  real(real64), pointer, contiguous, private :: plain(:)
  real(real64), private :: right_reals(8 * n), right_picks(2 * n)
  real(real64), pointer, private :: words(:)
  integer, allocatable, private :: picks(:)
  integer, target, private :: last_array = 0

contains

  subroutine join()
    call lf_join(job)
    world = lf_world(job)
    me = lf_rank(job)
    peer = 1 - me
    call lf_allocate(job, reals, 8 * n)
    call c_f_pointer(c_loc(reals), complexes, [4 * n])
    call lf_allocate(job, plain, 2 * n)
    call lf_allocate(job, signal, 1)
  end subroutine

  subroutine as_cells(array, cells)
    real(real64), pointer, intent(in) :: array(:)
    type(cell), pointer, intent(out) :: cells(:)

    call c_f_pointer(c_loc(array), cells, [size(array) / 3])
  end subroutine

  ! Each member's half of `k` elements, with the last member's first.
  type(lf_layout) function swapped(k)
    integer, intent(in) :: k

    swapped = lf_layout([k / 2, k / 2], [k / 2, 0])
  end function

  type(lf_layout) function spaced(k)
    integer, intent(in) :: k

    spaced = lf_layout([k / 2, k / 2], [0, k])
  end function

  ! Overwrites the blocks that were freed last, so that a dead copy does not keep its values.
  type(lf_array) function after_litter()
    real(real64), allocatable, volatile :: block(:)
    integer :: size

    do size = 1, 4 * n
      allocate (block(size), source=-7.0_real64)
      deallocate (block)
    end do
    after_litter = lf_array(last_array)
  end function

  ! The next small blocks from malloc hold `leftover` in each word.
  subroutine leave_behind(leftover)
    integer, intent(in) :: leftover
    integer(int64), allocatable, volatile :: block(:)
    integer :: size

    do size = 3, 64
      allocate (block(size), source=int(leftover, int64))
      deallocate (block)
    end do
  end subroutine

  ! Finds the right outcome of call `number`, and fills the variable for the form's turn.
  subroutine begin(variable, size, selected)
    type(c_ptr), value :: variable
    integer, intent(in) :: size, selected(:)
    integer :: k, i

    call c_f_pointer(variable, words, [size])
    picks = selected
    k = ubound(picks, 1)
    plain(:k) = fresh(picks)
    call prepare()
#define FORM plain(:k)
#define OTHER reals
#include "calls.inc"
    if (stat == LF_OK) call complete(plain, [(i, i = 1, k)])
    call lf_barrier(world)
    right_picks = plain
    right_reals = reals
    if (stat /= LF_OK) error stop "a plain array was refused"
    words = fresh([(i, i = 1, size)])
    call prepare()
  end subroutine

  subroutine prepare()
    integer :: i

    reals = fresh([(100 + i, i = 1, size(reals))])
    if (number == 39) call lf_checkpoint(job, 1, [lf_array(reals(:size(picks))), lf_array(last_array)])
    call lf_barrier(world)
    stat = not_made
  end subroutine

  elemental real(real64) function fresh(index)
    integer, intent(in) :: index

    fresh = 1000 * (me + 1) + index
  end function

  ! Runs after the form's scope has ended, and with it any copy.
  subroutine complete(variable, selected)
    real(real64), pointer, intent(in) :: variable(:)
    integer, intent(in) :: selected(:)
    type(lf_array) :: last

    last = after_litter()
    select case (number)
      case (23:25, 29:31)
        call lf_transfer_wait(job, transfer)
      case (32:37)
        variable(selected) = variable(selected) + 10000
        call lf_plan_start(plan)
        call lf_plan_wait(plan)
        call lf_plan_free(plan)
      case (38)
        call lf_restore(job, step, [lf_array(reals(:size(selected))), last])
    end select
  end subroutine

  subroutine judge()
    real(real64) :: expected(size(words))
    type(lf_error) :: error
    logical :: is_right
    integer :: outcome, i

    if (stat == left_out) return
    if (stat == LF_OK) call complete(words, picks)
    call lf_barrier(world)
    expected = fresh([(i, i = 1, size(words))])
    if (stat == LF_OK) then
      expected(picks) = right_picks(:size(picks))
      is_right = all(abs(reals - right_reals) < 0.5)
    else
      is_right = any(stat == [LF_INVALID_ARGUMENT, LF_MISMATCH]) &
        .and. all(abs(reals - fresh([(100 + i, i = 1, size(reals))])) < 0.5)
      error = lf_last_error()
    end if
    outcome = merge(1, 2, stat == LF_OK)
    if (.not. (is_right .and. all(abs(words - expected) < 0.5))) outcome = 3
    call lf_allreduce(world, outcome, LF_MAX)
    if (me /= 0) return
    write (*, "(a, 1x, i0, 1x)", advance="no") trim(families(count(first_calls <= number))), number
    if (outcome == 1) print "(a)", "right"
    if (outcome == 2) print "(2a)", "refused ", error%message
    if (outcome == 3) print "(a, i0)", "wrong with stat ", stat
  end subroutine
end module
