! As named_c_rank.c, whose checkpoints it shares.
program named_rank
  use landfall
  implicit none
  integer, parameter :: nx = 11, ny = 5, nz = 3
  type(lf_job) :: job
  type(lf_decomposition) :: grid
  double precision, allocatable, target :: u(:, :, :)
  double precision, allocatable :: found(:, :, :)
  double precision, target :: time
  integer :: first(2), last(2), step

  call lf_join(job)
  call lf_decompose_evenly(lf_world(job), [nx, ny], grid)
  call lf_decomposition_box(grid, first, last)
  allocate (u(first(1) - 2:last(1) + 2, first(2) - 1:last(2) + 1, nz), source=0d0)
  step = 0
  time = 0
  call lf_restore(job, step, [lf_named("time", lf_array(time)), lf_named("u", lf_grid_array(u), grid)])
  allocate (found, source=u)
  call fill()
  print "(a, i0, a)", "restored ", step, merge(" whole", " WRONG", all(abs(found - u) < 0.5) .and. nint(time) == step)
  step = step + 1
  time = step
  call fill()
  call lf_checkpoint(job, step, [lf_named("u", lf_grid_array(u), grid), lf_named("time", lf_array(time))])
  call lf_mark_unfinished(job)
  call lf_leave(job)
  deallocate (u, found)

contains

  subroutine fill()
    integer :: x, y, z

    u = 0
    do concurrent(x=max(first(1) - 2, 1):min(last(1) + 2, nx), y=max(first(2) - 1, 1):min(last(2) + 1, ny), z=1:nz)
      u(x, y, z) = step * (((z - 1) * ny + y - 1) * nx + x)
    end do
  end subroutine
end program
