! Broadcasts and checkpoints of what is no number, and memory that is given by its address.
module test_other_types
  use, intrinsic :: iso_c_binding
  use test_support
  implicit none
  private
  public :: intrinsic_types, strings, derived_types, plans_on_bytes, bad_bytes

  type, bind(c) :: particle
    integer(c_int) :: owner = -1
    logical(c_bool) :: is_alive = .false.
    real(c_double) :: mass = 0
  end type

contains

  subroutine intrinsic_types()
    integer, parameter :: quad = maxval(real_kinds)
    character(7), target :: name, names(2)
    logical, target :: flag, mask(2, 3)
    logical(c_bool), target :: small(3)
    real(quad), target :: precise
    integer, target :: grid(4, 4)
    integer, allocatable, target :: none(:)
    integer(int64) :: bytes(4)
    integer :: saved, step, stat

    name = merge("ocean", "     ", me == root)
    names = [name, name]
    flag = me == root
    mask = flag
    small = flag
    precise = me
    call lf_broadcast(world, name, root)
    call lf_broadcast(world, names, root)
    call lf_broadcast(world, flag, root)
    call lf_broadcast(world, mask(1, :), root)
    call lf_broadcast(world, small, root)
    call lf_broadcast(world, precise, root)
    call check(name == "ocean" .and. all(names == name) .and. flag, "characters and logicals")
    call check(all(mask(1, :)) .and. all(mask(2, :) .eqv. me == root), "a section of logicals")
    call check(logical(all(small)) .and. nint(precise) == root, "other kinds")
    grid = me
    if (me == root) then
      block
        real(real64) :: dt
        dt = 1
        call lf_broadcast(world, dt, root, stat)
      end block
    else
      call lf_broadcast(world, grid(:2, 1), root, stat)
    end if
    call check_error(stat, LF_MISMATCH, "f64")

    allocate (none(0))
    grid = me
    call lf_broadcast(world, none, root)
    bytes = -1
    call lf_saved_sizes(job, bytes, saved)
    call check(saved == 0 .and. all(bytes == -1), "no sizes without a checkpoint")
    call lf_checkpoint(job, 1, [lf_array(flag), lf_array(small), lf_array(names), lf_array(mask), &
      lf_array(none), lf_array(grid(:2, 2:2))])
    call lf_saved_sizes(job, bytes(:3), saved)
    call check(saved == 6 .and. all(bytes == [4, 3, 14, -1]), "the first saved sizes")
    flag = .false.
    names = ""
    grid = -1
    step = 0
    call lf_restore(job, step, [lf_array(flag), lf_array(small), lf_array(names), lf_array(mask), &
      lf_array(none), lf_array(grid(:2, 2:2))])
    call check(flag .and. all(names == name) .and. count(grid == me) == 2, "restored variables")

    call lf_checkpoint(job, 2, [lf_array(flag), lf_array(grid(4:1:-1, 1))], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "array 2 is not contiguous")
    deallocate (none)
    allocate (none(3))
    deallocate (none)
    call lf_checkpoint(job, 2, [lf_array(none)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "array 1 is not allocated")
  end subroutine

  subroutine strings()
    integer, parameter :: wide = selected_char_kind("ISO_10646")
    character(9, wide), parameter :: right = wide_"North Sea"
    character(9, wide), target :: title, titles(3)
    character(:), allocatable, target :: deferred
    character(:, wide), allocatable, target, save :: wide_one, wide_ones(:, :)
    character(4), target :: words(3)
    type(lf_array) :: state(5)
    integer :: step, stat

    title = merge(right, repeat(wide_"-", 9), me == root)
    titles = title
    words = merge("abcd", "----", me == root)
    deferred = words(1)
    call lf_broadcast(world, title, root)
    call lf_broadcast(world, titles(::2), root)
    call lf_broadcast(world, deferred, root)
    call lf_broadcast(world, words(:)(2:3), root)
    call check(title == right .and. deferred == "abcd", "whole strings")
    call check(all(titles(::2) == right) .and. (titles(2) == right .eqv. me == root), "a section")
    call check(all(words == merge("abcd", "-bc-", me == root)), "substrings")
    titles = right
    wide_one = right
    allocate (wide_ones(2, 3), source=right)
    state = [lf_array(title), lf_array(titles), &
      lf_array(lf_bytes(c_loc(deferred), storage_size(deferred, c_size_t) / 8)), &
      lf_array(lf_bytes(c_loc(wide_one), storage_size(wide_one, c_size_t) / 8)), &
      lf_array(lf_bytes(c_loc(wide_ones), storage_size(wide_ones, c_size_t) / 8, size(wide_ones)))]
    call lf_checkpoint(job, 1, state)
    title = wide_""
    titles = wide_""
    deferred(:) = ""
    wide_one(:) = wide_""
    wide_ones(:, :) = wide_""
    call lf_restore(job, step, state)
    call check(wide_one == right .and. all(wide_ones == right), "wide ones of deferred length")
    call check(title == right .and. all(titles == right) .and. deferred == "abcd", "restored ones")
    call lf_checkpoint(job, 2, [lf_array(words(:)(2:3))], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
  end subroutine

  ! The variables are local, so that the optimizer would keep their old values if it might.
  subroutine derived_types()
    type(particle), target :: one, sent(ranks), received(2, ranks)
    integer :: step, i

    one = particle(me, .true., 2)
    call lf_broadcast(world, lf_bytes(c_loc(one), c_sizeof(one)), root)
    call check(one%owner == root, "a broadcast of a derived type")

    sent = [(particle(from_to(me, peers(i)), .true., me), i = 1, ranks)]
    call lf_alltoallv(world, lf_bytes(c_loc(sent), c_sizeof(one), ranks), lf_layout(0 * peers + 1), &
      lf_bytes(c_loc(received), c_sizeof(one), 2_int64 * ranks), lf_layout(0 * peers + 1, 2 * peers))
    call check(all(received(1, :)%owner == from_to(peers, me)) .and. all(received(2, :)%owner == -1), &
      "layouts count the elements")

    call lf_checkpoint(job, 1, [lf_array(lf_bytes(c_loc(one), c_sizeof(one)))])
    one = particle()
    call lf_restore(job, step, [lf_array(lf_bytes(c_loc(one), c_sizeof(one)))])
    call check(one%owner == root .and. nint(one%mass) == 2, "a restored derived type")
  end subroutine

  subroutine plans_on_bytes()
    real(c_double), allocatable, target, asynchronous :: send(:), receive(:)
    real(c_double), pointer, contiguous :: heap(:)
    type(lf_bytes) :: from, into, remote
    type(lf_plan) :: plan
    type(lf_transfer) :: get
    integer :: step, stat

    allocate (send(ranks), receive(ranks))
    call lf_allocate(job, heap, ranks)
    call lf_plan_alltoall(world, heap, receive, plan, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "receive is not from lf_allocate")
    from = lf_bytes(c_loc(send), c_sizeof(send(1)), size(send))
    into = lf_bytes(c_loc(receive), c_sizeof(receive(1)), size(receive))
    call lf_plan_alltoall(world, from, into, plan)
    do step = 1, 3
      send(:) = from_to(me, peers) + step
      call lf_plan_start(plan)
      call lf_plan_wait(plan)
      call check(all(nint(receive) == from_to(peers, me) + step), "a plan on addresses")
    end do
    call lf_plan_free(plan)

    remote = lf_bytes(c_loc(heap), c_sizeof(heap(1)), size(heap))
    call lf_put(job, remote, from, ranks - 1 - me)
    call lf_barrier(world)
    call lf_start_get(job, into, remote, ranks - 1 - me, get)
    call lf_transfer_wait(job, get)
    call check(all(nint(receive - send) == 0), "a put and a get by address")
    call lf_barrier(world)
  end subroutine

  subroutine bad_bytes()
    integer, target :: word
    integer :: stat

    call lf_broadcast(world, lf_bytes(c_null_ptr, 4_c_size_t), root, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "data is not allocated, or is a null pointer")
    call lf_broadcast(world, lf_bytes(c_loc(word), c_sizeof(word), -1), root, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "negative")
    call lf_checkpoint(job, 1, [lf_array(lf_bytes(c_loc(word), c_sizeof(word), 2_int64**62))], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "overflows")
    call lf_broadcast(world, lf_bytes(c_null_ptr, c_sizeof(word), 0), root)
  end subroutine
end module
