module test_collectives
  use test_support
  implicit none

contains

  subroutine even_collectives()
    complex(real64) :: send(2, ranks), receive(2, ranks)
    integer :: numbers(ranks), one, nothing(0)
    type(lf_counters) :: counters
    type(lf_step_report) :: report

    send = spread(cmplx(from_to(me, peers), -me, real64), 1, 2)
    call lf_alltoall(world, send, receive)
    call check(all(nint(receive%re) == spread(from_to(peers, me), 1, 2)), "alltoall, real part")
    call check(all(nint(aimag(receive)) == spread(-peers, 1, 2)), "alltoall, imaginary part")

    call lf_allgather(world, from_to(me, 1), numbers)
    call check(all(numbers == from_to(peers, 1)), "allgather")
    call lf_scatter(world, from_to(me, peers), one, root)
    call check(one == from_to(root, me), "scatter")
    if (me == root) then
      call lf_gather(world, one, numbers, root)
      call check(all(numbers == from_to(root, peers)), "gather")
    else
      call lf_gather(world, one, nothing, root)
    end if
    call lf_broadcast(world, numbers, root)
    call check(all(numbers == from_to(root, peers)), "broadcast")

    call lf_get_counters(job, counters)
    call check(counters%udp_bytes > counters%datagrams .and. counters%datagrams > 0, "counters")
    call lf_get_last_step(job, report)
    call check(report%step >= 5 .and. any(report%last_rank == peers), "last step")
  end subroutine

  subroutine uneven_collectives()
    integer, parameter :: slot = 8, offsets(ranks) = peers * slot
    integer :: counts(ranks), receive(slot, ranks), peer, i
    integer, allocatable :: send(:)

    counts = mod(me + peers, 4)
    allocate (send(sum(counts)))
    send(:) = [((from_to(me, peer), i = 1, counts(peer + 1)), peer = 0, ranks - 1)]
    receive = -1
    call lf_alltoallv(world, send, lf_layout(counts), receive, lf_layout(counts, offsets))
    call check_slots(counts, me, "alltoallv")

    call lf_scatterv(world, send, lf_layout(counts), receive(:counts(root + 1), root + 1), root)
    call check_slots(merge(counts, 0, peers == root), me, "scatterv")

    call lf_allgatherv(world, spread(from_to(me, 0), 1, me), receive, &
      lf_layout(int(peers, int64), int(offsets, int64)))
    call check_slots(peers, 0, "allgatherv")

    call lf_gatherv(world, spread(from_to(me, 0), 1, me), receive, lf_layout(peers, offsets), root)
    call check_slots(merge(peers, 0, me == root), 0, "gatherv")

  contains

    subroutine check_slots(filled, target, what)
      integer, intent(in) :: filled(0:), target
      character(*), intent(in) :: what
      integer :: source

      do source = 0, ranks - 1
        call check(all(receive(:filled(source), source + 1) == from_to(source, target)), what)
        call check(all(receive(filled(source) + 1:, source + 1) == -1), what // " keeps the gaps")
      end do
      receive = -1
    end subroutine
  end subroutine

  subroutine sections()
    integer :: grid(3, ranks)

    grid = -1
    grid(1, :) = from_to(me, peers)
    call lf_alltoall(world, grid(1, :), grid(3, ranks:1:-1))
    call check(all(grid(3, ranks:1:-1) == from_to(peers, me)), "a strided, reversed section")
    call check(all(grid(2, :) == -1), "the row between is untouched")
    call lf_allreduce(world, grid(2, :), LF_SUM)
    call check(all(grid(2, :) == -ranks .and. grid(1, :) == from_to(me, peers)), "a strided sum")
  end subroutine

  subroutine named_sections()
    type :: cell
      complex(real64) :: wave
      real(real64) :: depth
    end type
    type(cell), target :: cells(ranks)
    complex(real64), pointer :: waves(:)
    real(real64), pointer :: depths(:)
    integer, pointer, contiguous :: grid(:, :)
    type(lf_plan) :: plan
    integer :: step, stat

    call lf_allocate(job, grid, [3, ranks], symmetric=.false.)
    grid = -1
    associate (first => grid(1, :), last => grid(3, ranks:1:-1))
      first = from_to(me, peers)
      call lf_alltoall(world, first, last)
      call check(all(last == from_to(peers, me)), "sections with associate names")
      call lf_plan_alltoall(world, first, last, plan)
      do step = 1, 3
        first = from_to(me, peers) + step
        call lf_plan_start(plan)
        call lf_plan_wait(plan)
        call check(all(last == from_to(peers, me) + step), "a plan on sections")
      end do
      call lf_plan_free(plan)
    end associate
    call check(all(grid(2, :) == -1), "the row between is untouched")

    cells = cell((1, 2), 7)
    waves => cells%wave
    call lf_allreduce(world, waves, LF_SUM)
    call lf_allreduce(world, cells%wave, LF_SUM)
    call check(all(abs(cells%wave - ranks**2 * (1, 2)) < 1e-9), "a component of structures")
    cells%depth = from_to(me, peers)
    call lf_scatter(world, cells%depth, cells(me + 1)%depth, root)
    call check(nint(cells(me + 1)%depth) == from_to(root, me), "a scatter in place on a component")
    call lf_plan_alltoall(world, cells%depth, cells%depth, plan, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not from lf_allocate")
    depths => cells%depth
    call lf_plan_allgather(world, depths(2:2), depths, plan, stat)
    call check(stat == LF_INVALID_ARGUMENT, "a plan on a pointer to a component is refused")
  end subroutine

  ! A section of a symmetric array is not copied before earlier puts, or after the call's end.
  subroutine heap_sections()
    integer, pointer, contiguous :: grid(:, :)
    integer :: round, seen, next

    call lf_allocate(job, grid, [2, ranks])
    next = mod(me + 1, ranks)
    do round = 1, 100
      grid = 0
      call lf_barrier(world)
      call lf_put(job, grid(1, 1), round, next)
      call lf_alltoall(world, grid(1, :), grid(2, :))
      call lf_get(job, seen, grid(2, me + 1), 0)
      call check(seen == round, "the put is in the block, and the block is in place")
      call lf_put(job, grid(1, 2), round, next)
      call lf_allreduce(world, grid(1, :), LF_SUM)
      call lf_get(job, seen, grid(1, 2), next)
      call check(seen == ranks * round, "the put is in the sum, and the sum is in place")
      call lf_barrier(world)
    end do
  end subroutine

  ! From whole x and a share of y to a share of x and whole y, into an array with a rim.
  subroutine boxes()
    integer :: along_x(3 * ranks, 2, 4), along_y(0:4, 0:2 * ranks + 1, 4)
    integer :: counts(3, ranks), from(3, ranks), into(3, ranks), x, y, z, stat

    counts = spread([3, 2, 4], 2, ranks)
    from = 0
    from(1, :) = 3 * peers
    into = 0
    into(2, :) = 2 * peers
    do concurrent (x = 1:3 * ranks, y = 1:2, z = 1:4)
      along_x(x, y, z) = x + 100 * (2 * me + y) + 10000 * z
    end do
    along_y = -1
    call lf_alltoallv(world, along_x, lf_layout(counts, from), along_y(1:3, 1:2 * ranks, :), &
      lf_layout(counts, into))
    call check(all([along_y(1:3, 1:2 * ranks, :)] == &
      [(((3 * me + x + 100 * y + 10000 * z, x = 1, 3), y = 1, 2 * ranks), z = 1, 4)]), "transpose")
    call check(count(along_y /= -1) == size(along_x), "the rim is untouched")
    call lf_alltoallv(world, along_x(:, :, 1), lf_layout(counts, from), along_y, &
      lf_layout(counts, into), stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "each dimension")
  end subroutine

  subroutine reductions()
    integer(int8) :: i8
    integer(int16) :: i16
    integer(int64) :: i64(2)
    real(real32) :: f32
    real(real64) :: f64
    complex(real32) :: c32(2)
    type(lf_located_f64) :: fastest
    type(lf_located_i64) :: least(3)
    integer :: stat

    fastest = lf_located_f64(-abs(me - 3.0_real64), me)
    least = lf_located_i64(mod(me + 1, 2), me)
    call lf_allreduce(world, fastest, LF_MAX)
    call lf_allreduce(world, least(::2), LF_MIN)
    call check(fastest%place == 3 .and. all(least%place == [1, me, 1]), "places")
    i8 = int(me - 2, int8)
    i16 = int(300 * me, int16)
    i64 = [me * 2_int64**40, -1_int64]
    f32 = me - 2.0
    f64 = me * 0.5_real64
    c32 = [cmplx(me, 1), cmplx(2, -me)]
    call lf_allreduce(world, i8, LF_MIN)
    call lf_allreduce(world, i16, LF_SUM)
    call lf_allreduce(world, i64, LF_SUM)
    call lf_allreduce(world, f32, LF_MAX)
    call lf_allreduce(world, f64, LF_SUM)
    call lf_allreduce(world, c32, LF_SUM)
    call check(i8 == -2 .and. i16 == 3000, "narrow integers")
    call check(all(i64 == [10 * 2_int64**40, -5_int64]), "integers")
    call check(nint(f32) == 2 .and. nint(f64) == 5, "reals")
    call check(all(abs(c32 - [(10, 5), (10, -10)]) < 1e-6), "complex sums")
    call lf_allreduce(world, c32, LF_MAX, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "complex")
  end subroutine

  subroutine plans()
    integer, pointer, contiguous :: send(:), receive(:, :)
    type(lf_plan) :: plan(3)
    type(lf_layout) :: ones
    integer :: step, i, stat
    logical :: done

    call lf_allocate(job, send, ranks)
    call lf_allocate(job, receive, [ranks, 3])
    ones = lf_layout(spread(1, 1, ranks))
    call lf_plan_alltoall(world, send, receive(:, 1), plan(1))
    call lf_plan_alltoallv(world, send, ones, receive(:, 2), ones, plan(2))
    call lf_plan_allgather(world, send(1), receive(:, 3), plan(3))
    do step = 1, 20
      send = from_to(me, peers) + step
      call lf_plan_release(plan(1))
      call lf_free(job, receive, stat)
      call check(stat == LF_INVALID_ARGUMENT .and. associated(receive), "memory in use is kept")
      do i = 1, 3
        call lf_plan_start(plan(i))
      end do
      call lf_plan_wait(plan(3))
      call lf_plan_wait(plan(2))
      done = .false.
      do while (.not. done)
        call lf_plan_test(plan(1), done)
      end do
      call check(all(receive(:, :2) == spread(from_to(peers, me) + step, 2, 2)), "alltoall plans")
      call check(all(receive(:, 3) == from_to(peers, 0) + step), "allgather plan")
    end do
    call lf_plan_free(plan(1))
    call lf_plan_start(plan(1), stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "plan is null")
  end subroutine

  ! Each block is a box, whose slabs are the planes of the last dimension.
  subroutine plans_in_slabs()
    integer, parameter :: rows = 3000, planes = 6
    integer(int64), pointer, contiguous :: send(:, :), receive(:, :)
    integer :: counts(2, ranks), offsets(2, ranks), step, plane, peer, stat
    type(lf_plan) :: plan

    call lf_allocate(job, send, [rows * ranks, planes], symmetric=.false.)
    call lf_allocate(job, receive, [rows * ranks, planes], symmetric=.false.)
    counts = spread([rows, planes], 2, ranks)
    offsets(1, :) = rows * peers
    offsets(2, :) = 0
    call lf_plan_alltoallv(world, send, lf_layout(counts, offsets), receive, &
                           lf_layout(counts, offsets), plan)
    do step = 1, 4
      do plane = 1, planes
        do peer = 0, ranks - 1
          send(peer * rows + 1:(peer + 1) * rows, plane) = from_to(me, peer) + 10 * step + plane
        end do
        if (plane < planes) call lf_plan_ready(plan, plane, planes)
      end do
      call lf_plan_ready(plan, 1, planes, stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "less than the 5 of 6")
      call lf_plan_start(plan)
      call lf_plan_wait(plan)
      do plane = 1, planes
        do peer = 0, ranks - 1
          call check(all(receive(peer * rows + 1:(peer + 1) * rows, plane) == &
                         from_to(peer, me) + 10 * step + plane), "a slab")
        end do
      end do
    end do
    call lf_plan_free(plan)
  end subroutine

  ! gfortran gives `prepare` a copy of a component, on the stack or from malloc.
  subroutine plans_in_procedures()
    type :: cell
      real(real64) :: depth = 0, salt = 0
    end type
    type(cell), target :: fixed(ranks)
    type(cell), allocatable, target :: cells(:)
    real(real64), pointer, contiguous :: send(:), receive(:)
    type(lf_plan) :: plan
    integer :: stat

    allocate (cells(ranks))
    call lf_allocate(job, send, ranks, symmetric=.false.)
    call lf_allocate(job, receive, ranks)
    call prepare(send, receive)
    call check(stat == LF_OK, "a plan on dummies is made")
    send = from_to(me, peers)
    call lf_plan_start(plan)
    call lf_plan_wait(plan)
    call lf_plan_free(plan)
    call check(all(nint(receive) == from_to(peers, me)), "a plan on dummies")

    call prepare(fixed%salt, receive)
    call check_error(stat, LF_INVALID_ARGUMENT, "send is not from lf_allocate")
    call prepare(cells%salt, receive)
    call check_error(stat, LF_INVALID_ARGUMENT, "send is not from lf_allocate")
    call prepare(send, cells%salt)
    call check_error(stat, LF_INVALID_ARGUMENT, "receive is not from lf_allocate")

  contains

    subroutine prepare(outgoing, incoming)
      real(real64), target :: outgoing(:), incoming(:)

      call lf_plan_alltoall(world, outgoing, incoming, plan, stat)
    end subroutine
  end subroutine

  subroutine teams()
    type(lf_team) :: part
    integer :: members(2)

    call lf_team_split(world, merge(-1, mod(me, 2), me == 4), -me, part)
    if (me == 4) then
      call check(lf_rank(part) == -1, "a negative colour joins no team")
    else
      call lf_allgather(part, me, members)
      call check(all(members == mod(me, 2) + [2, 0]) .and. lf_size(part) == 2, "members")
      call check(lf_world_rank(part, lf_rank(part)) == me, "world rank")
    end if
    call lf_team_free(part)

    if (me /= 1 .and. me /= 4) return
    call lf_team_subset(world, [4, 1], 7, part)
    call lf_allgather(part, me, members)
    call check(all(members == [4, 1]), "a subset")
  end subroutine
end module
