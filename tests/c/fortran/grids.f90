module test_grids
  use, intrinsic :: iso_c_binding
  use test_support
  implicit none
  integer, parameter :: nx = 12, ny = 7

contains

  ! 0 beyond the walls in y. x is periodic.
  integer function cell(i, j, k)
    integer, intent(in) :: i, j, k

    cell = merge(modulo(i - 1, nx) + 100 * j + 10000 * k, 0, j >= 1 .and. j <= ny)
  end function

  ! Rank 4 has no box. The arrays count globally, locally, and from 1 with padding.
  subroutine halos()
    type(lf_decomposition) :: grid
    type(lf_halo) :: halo, single
    real(real64), allocatable, target :: global(:, :, :)
    integer, allocatable, target :: local(:, :)
    integer, allocatable :: plain(:, :), turned(:, :)
    real(real32), allocatable :: reals(:, :)
    real(real32), pointer :: padded(:, :)
    integer :: first(2), last(2), n(2), seen(4), i, j, k, stat

    first = [1 + 6 * mod(me, 2), 1 + 4 * (me / 2)]
    last = min(first + [5, 3], [nx, ny])
    n = max(last - first + 1, 0)
    call lf_decompose(world, [nx, ny], first, last, grid)
    call lf_decomposition_box(grid, seen(:2), seen(3:), member=3)
    call check(all(seen == [7, 5, nx, ny]), "the box of rank 3")
    allocate (global(first(1) - 2:last(1) + 2, first(2) - 1:last(2) + 1, 3), source=0.0_real64)
    allocate (local(-1:n(1) + 3, 0:n(2) + 1), source=0)
    call lf_allocate(job, padded, [20, 10])
    do j = 1, n(2)
      do i = 1, n(1)
        global(first(1) + i - 1, first(2) + j - 1, :) = [(cell(first(1) + i - 1, first(2) + j - 1, k), k = 1, 3)]
        local(i, j) = cell(first(1) + i - 1, first(2) + j - 1, 0)
        padded(i + 2, j + 1) = real(local(i, j))
      end do
    end do
    plain = local

    if (me /= 4) then
      call lf_plan_halo(grid, [lf_grid_array(local)], [2, 1], halo, stat=stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "has 11 elements in dimension 1, and this rank's box has 6")
    end if
    call lf_plan_halo(grid, [lf_grid_array(global), lf_grid_array(local, first=[1, 1])], [2, 1], halo, &
      periodic=[.true., .false.])
    call lf_halo_run(halo, [lf_grid_array(global), lf_grid_array(local)])
    call lf_halo_start(halo, [lf_grid_array(global), lf_grid_array(local)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "is not from lf_allocate")
    call lf_halo_start(halo, [lf_grid_array(lf_bytes(c_loc(global), 8_c_size_t, size(global)), shape(global)), &
      lf_grid_array(lf_bytes(c_loc(local), 4_c_size_t, size(local)), shape(local))])
    call lf_halo_free(halo)

    call lf_plan_halo(grid, [lf_grid_array(local, first=[1, 1])], [2, 1], single, periodic=[.true., .false.])
    call lf_halo_run(single, plain(::2, :), stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "array 1 is not contiguous")
    if (me /= 4) then
      turned = transpose(plain)
      call lf_halo_run(single, turned, stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "array 1 differs in its type, shape")
      reals = real(plain)
      call lf_halo_run(single, reals, stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "array 1 differs in its type, shape")
    end if
    call lf_halo_run(single, plain)
    call check(all(plain == local), "another array of the same form")

    call lf_plan_halo(grid, [lf_grid_array(padded, first=[3, 2])], [0, 0], halo, widths_after=[1, 1], &
      corners=.false.)
    call lf_halo_release(halo, [lf_grid_array(padded)])
    call lf_halo_start(halo, [lf_grid_array(padded)])
    call lf_halo_wait(halo)
    call lf_decomposition_free(grid)
    if (me == 4) return
    if (me == 0) then
      call check(nint(padded(9, 2)) == cell(7, 1, 0) .and. nint(padded(3, 6)) == cell(1, 5, 0), "both sides")
      call check(nint(padded(9, 6)) == 0, "no corner")
    end if
    do j = first(2) - 1, last(2) + 1
      do i = first(1) - 2, last(1) + 2
        call check(all(nint(global(i, j, :)) == [(cell(i, j, k), k = 1, 3)]), "the layers' margins")
        call check(local(i - first(1) + 1, j - first(2) + 1) == cell(i, j, 0), "the local array's margins")
      end do
    end do
  end subroutine

  ! Each rank has 4 x 6 cells, and its box begins at x.
  subroutine grid_arrays()
    type(lf_decomposition) :: grid, fewer
    type(lf_halo) :: halo
    type(lf_plan) :: plan
    real(real64), allocatable, target :: u(:, :), padded(:, :), plain(:, :), turned(:, :), none(:, :, :)
    real(real32), allocatable, target :: single(:, :, :)
    real(real64), pointer :: levels(:, :, :, :), tracers(:, :, :, :), either(:, :, :, :), joined(:, :, :)
    integer :: x, step, stat

    x = 4 * me + 1
    step = 1
    call lf_decompose_evenly(world, [4 * ranks, 6], grid, [ranks, 1])
    allocate (u(x - 2:x + 5, -1:8), padded(x - 1:x + 6, -1:8), plain(8, 10), turned(10, 8), source=0.0_real64)
    allocate (single(8, 10, 2), none(x - 1:x + 4, 0:7, 0))
    call lf_plan_halo(grid, [lf_grid_array(padded)], [1, 1], halo, stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "its bounds do not show equal margins")
    call lf_checkpoint(job, step, [lf_named("u", lf_grid_array(plain), grid)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "counts from 1, and equal margins would be first=[3, 3]")
    call lf_plan_halo(grid, [lf_grid_array(plain)], [2, 2], halo)
    call lf_halo_free(halo)

    call lf_plan_halo(grid, [lf_grid_array(u)], [1, 1], halo)
    call expect_refused(lf_grid_array(padded, first=[x, 1]))
    call expect_refused(lf_grid_array(padded))
    call expect_refused(lf_grid_array(lf_bytes(c_loc(turned), 8_c_size_t, size(turned)), shape(turned)))
    call expect_refused(lf_grid_array(lf_bytes(c_loc(single), 4_c_size_t, size(single)), shape(single)))
    call lf_halo_run(halo, [lf_grid_array(plain, first=[3, 3])])
    call lf_halo_run(halo, lf_bytes(c_loc(plain), 8_c_size_t, size(plain)))

    call lf_plan_halo(grid, [lf_grid_array(none)], [1, 1], halo)
    call lf_halo_run(halo, none)
    call lf_checkpoint(job, step, [lf_named("t", lf_grid_array(none), grid)])
    call lf_restore(job, step, [lf_named("t", lf_grid_array(none), grid)])
    call lf_restore(job, step, [lf_named("t", lf_grid_array(u), grid)], stat=stat)
    call check_error(stat, LF_MISMATCH, "in 0 layers")

    call lf_allocate(job, levels, [4, 6, 3, 5])
    call lf_allocate(job, tracers, [4, 6, 5, 3])
    call lf_allocate(job, joined, [4, 6, 15])
    call lf_plan_transpose(grid, lf_grid_array(levels), grid, lf_grid_array(tracers), plan, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "the shape of their layers")
    call lf_plan_transpose(grid, lf_grid_array(levels), grid, lf_grid_array(joined), plan)
    either => levels
    if (me == 1) either => tracers
    call lf_plan_halo(grid, [lf_grid_array(either)], [0, 0], halo, stat=stat)
    call check_error(stat, LF_MISMATCH, "types or layers")
    call lf_checkpoint(job, step, [lf_named("t", lf_grid_array(either), grid)], stat)
    call check_error(stat, LF_MISMATCH, "not all ranks pass it")
    call lf_plan_transpose(grid, lf_grid_array(either), grid, lf_grid_array(either), plan, stat)
    call check_error(stat, LF_MISMATCH, "the layers of their arrays")
    call lf_decompose(world, [4 * ranks, 6], [x, 1], [x + 3, merge(0, 6, me == 2)], fewer)
    call lf_checkpoint(job, step, [lf_named("t", lf_grid_array(either), fewer)], stat)
    call check_error(stat, LF_MISMATCH, "layers of different shapes")
    call lf_checkpoint(job, step, [lf_named("t", lf_grid_array(levels), grid)])
    call lf_restore(job, step, [lf_named("t", lf_grid_array(tracers), grid)], stat=stat)
    call check_error(stat, LF_MISMATCH, "the shape (5, 3) as array 't', but saved the shape (3, 5)")
    call lf_restore(job, step, [lf_named("t", lf_grid_array(joined), grid)])

    call lf_checkpoint(job, step, [lf_array(turned)])
    call lf_restore(job, step, [lf_named("u", lf_grid_array(u), grid)], stat=stat)
    call check_error(stat, LF_MISMATCH, "the shape (8, 10)")

  contains

    subroutine expect_refused(array)
      type(lf_grid_array), intent(in) :: array

      call lf_halo_run(halo, [array], stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "array 1 differs in its type, shape")
    end subroutine
  end subroutine

  subroutine transposes()
    type(lf_decomposition) :: slabs, pencils
    type(lf_plan) :: plan
    complex(real64), pointer :: a(:, :, :), b(:, :, :)
    complex(real64), allocatable, target :: copy(:, :, :)
    integer :: from(3), upto(3), first(3), last(3), i, j, k, stat

    call lf_decompose_evenly(world, [nx, ny, 6], slabs, parts=[1, 1, 0])
    call lf_decompose_evenly(world, [nx, ny, 6], pencils, parts=[ranks, 1, 1])
    call lf_decomposition_box(slabs, from, upto)
    call lf_decomposition_box(pencils, first, last)
    call lf_allocate(job, a, upto - from + 1, symmetric=.false.)
    call lf_allocate(job, b, [6, last(1) - first(1) + 1, ny], symmetric=.false.)
    do concurrent(i = 1:nx, j = 1:ny, k = from(3):upto(3))
      a(i, j, k - from(3) + 1) = cmplx(i + 100 * j, k, real64)
    end do
    copy = a
    call lf_plan_transpose(slabs, lf_grid_array(copy), pencils, lf_grid_array(b, order=[3, 1, 2]), plan, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "source is not from lf_allocate")
    call lf_plan_transpose(slabs, lf_grid_array(a), pencils, lf_grid_array(b, order=[3, 1, 2]), plan)
    call lf_plan_start(plan)
    call lf_plan_wait(plan)
    call check(all(nint([b%re]) == [(((i + 100 * j, k = 1, 6), i = first(1), last(1)), j = 1, ny)]), "x and y")
    call check(all(nint(aimag(b(:, 1, 1))) == [1, 2, 3, 4, 5, 6]), "z runs fastest")
  end subroutine
end module
