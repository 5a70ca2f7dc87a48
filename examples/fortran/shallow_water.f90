! Gravity waves in a rotating channel, on a staggered grid. It is periodic from west to east, and has
! walls in the south and north. What it prints does not depend on the number of ranks.
!
!   landfall run --nodes 3 --ranks-per-node 2 -- ./shallow_water
program shallow_water
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use landfall
  implicit none

  integer, parameter :: nx = 150, ny = 100, steps = 400
  real(real64), parameter :: gravity = 9.81_real64, depth = 100, coriolis = 1e-4_real64
  real(real64), parameter :: dx = 5000, dt = 60

  type(lf_job) :: job
  type(lf_decomposition) :: grid
  type(lf_halo) :: of_height, of_flow
  ! u(i, j) lies on the western side of the cell whose surface is at h(i, j), and v on its southern.
  real(real64), allocatable, target :: h(:, :), u(:, :), v(:, :)
  integer :: first(2), last(2), i, j, step

  call lf_join(job)
  call lf_decompose_evenly(lf_world(job), [nx, ny], grid)
  call lf_decomposition_box(grid, first, last)
  allocate (h(first(1) - 1:last(1) + 1, first(2) - 1:last(2) + 1), source=0.0_real64)
  allocate (u, v, source=h)
  call lf_plan_halo(grid, [lf_grid_array(h)], [1, 1], of_height, periodic=[.true., .false.])
  call lf_plan_halo(grid, [lf_grid_array(u), lf_grid_array(v)], [1, 1], of_flow, &
    periodic=[.true., .false.])

  do j = first(2), last(2)
    do i = first(1), last(1)
      h(i, j) = max(0, 400 - (i - 20)**2 - (j - 40)**2)**2 / 160000.0_real64
    end do
  end do

  do step = 1, steps
    call lf_halo_run(of_height, h)
    call accelerate(odd=mod(step, 2) == 1)
    call lf_halo_run(of_flow, [lf_grid_array(u), lf_grid_array(v)])
    do j = first(2), last(2)
      do i = first(1), last(1)
        h(i, j) = h(i, j) - dt * depth / dx * ((u(i + 1, j) - u(i, j)) + (v(i, j + 1) - v(i, j)))
      end do
    end do
    if (mod(step, 100) == 0) call report()
  end do
  call lf_leave(job)

contains

  ! Rotation acts on u and on v in turn, so that each needs only the other's margins as they are.
  ! v stays 0 on both walls: in row 1, and in the margin beyond row ny, which no halo fills.
  subroutine accelerate(odd)
    logical, intent(in) :: odd
    real(real64), parameter :: turn = 2 * dt * coriolis / 4, slope = dt * gravity / dx

    associate (is => first(1), ie => last(1), js => first(2), je => last(2), jv => max(first(2), 2))
      if (odd) then
        u(is:ie, js:je) = u(is:ie, js:je) + turn * ((v(is - 1:ie - 1, js:je) + v(is:ie, js:je)) &
          + (v(is - 1:ie - 1, js + 1:je + 1) + v(is:ie, js + 1:je + 1)))
      else
        v(is:ie, jv:je) = v(is:ie, jv:je) - turn * ((u(is:ie, jv:je) + u(is + 1:ie + 1, jv:je)) &
          + (u(is:ie, jv - 1:je - 1) + u(is + 1:ie + 1, jv - 1:je - 1)))
      end if
      u(is:ie, js:je) = u(is:ie, js:je) - slope * (h(is:ie, js:je) - h(is - 1:ie - 1, js:je))
      v(is:ie, jv:je) = v(is:ie, jv:je) - slope * (h(is:ie, jv:je) - h(is:ie, jv - 1:je - 1))
    end associate
  end subroutine

  ! A rank's own sum of reals would round in a way that depends on its box. Integers add up alike in
  ! any order, so the terms are first rounded to a fixed unit.
  subroutine report()
    real(real64), parameter :: unit = 2.0_real64**(-40)
    integer(int64) :: sums(3)

    sums = 0
    do j = first(2), last(2)
      do i = first(1), last(1)
        sums(1) = sums(1) + nint(h(i, j) / unit, int64)
        sums(2) = sums(2) + nint((gravity * h(i, j)**2 + depth * (u(i, j)**2 + v(i, j)**2)) / unit, int64)
        sums(3) = sums(3) + ibits(transfer(h(i, j), sums(3)), 0, 40)
      end do
    end do
    call lf_allreduce(lf_world(job), sums, LF_SUM)
    if (lf_rank(job) == 0) then
      print "(a, i4, 2(a, f14.8), a, z0)", "step", step, "  volume", sums(1) * unit, &
        "  energy", sums(2) * unit / 2, "  bits ", sums(3)
    end if
  end subroutine
end program
