module test_memory
  use test_support
  implicit none

contains

  subroutine allocation()
    real(real64), pointer, contiguous :: field(:, :, :)
    complex(real32), pointer, contiguous :: line(:)
    integer(int8), pointer, contiguous :: bytes(:)
    integer :: stat

    call lf_allocate(job, field, [4, 3, me + 1])
    call check(all(shape(field) == [4, 3, me + 1]) .and. all(lbound(field) == 1), "shape")
    call check(maxval(abs(field)) <= 0, "the heap is zeroed")
    call lf_allocate(job, line, 0)
    call check(associated(line) .and. size(line) == 0, "an empty array")
    call lf_free(job, line)
    call lf_free(job, field)
    call check(.not. associated(field), "freeing disassociates")
    call lf_free(job, field)
    if (me == 0) call lf_allocate(job, line, 7_int64, symmetric=.false.)

    call lf_allocate(job, bytes, 2_int64**45, stat=stat)
    call check_error(stat, LF_OUT_OF_MEMORY, "--heap")
    call check(.not. associated(bytes), "a failure disassociates")
    call lf_allocate(job, field, [4, 3], stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "each dimension")
    call lf_allocate(job, bytes, -1, stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "negative")
    call lf_allocate(job, field, spread(2**30, 1, 3), stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "overflows")
  end subroutine

  subroutine one_sided()
    integer(int32), pointer, contiguous :: cells(:, :)
    integer(int64), pointer, contiguous :: words(:)
    integer(int32) :: fetched(2, 2), old32
    integer(int64) :: old64
    integer :: left, right

    left = modulo(me - 1, ranks)
    right = modulo(me + 1, ranks)
    call lf_allocate(job, cells, [2, 2])
    call lf_allocate(job, words, 2)
    call lf_put(job, cells(:, 1), [-1, -1], right)
    call lf_fence(job, right)
    call lf_put(job, cells(:, 1), [me, me + 10], right)
    call lf_put_signal(job, cells(2, 2), me + 20, words(1), 5_int64, LF_SIGNAL_ADD, right)
    call lf_wait_until(job, words(1), LF_NOT_EQUAL, 0_int64, old64)
    call check(old64 == 5 .and. all([cells] == [left, left + 10, 0, left + 20]), "put and signal")

    call lf_flush(job, right)
    call lf_barrier(world)
    fetched = 0
    call lf_get(job, fetched(2, :), cells(:, 1), right)
    call lf_put(job, cells(:0, 1), pack(peers, peers < -me), right)
    call check(all([fetched] == [0, me, 0, me + 10]), "get into a strided section")

    fetched = 0
    associate (row => fetched(1, 2:1:-1))
      call lf_get(job, row, cells(:, 1), right)
      call check(all([fetched] == [me + 10, 0, me, 0]), "get into an associate name")
      row = row + 100
      call lf_put(job, cells(:, 1), row, right)
      call lf_barrier(world)
      call check(all(cells(:, 1) == [left + 100, left + 110]), "put from an associate name")
      call lf_barrier(world)
      row = row + 100
      call lf_put_signal(job, cells(:, 1), row, words(1), 6_int64, LF_SIGNAL_SET, right)
      call lf_wait_until(job, words(1), LF_EQUAL, 6_int64)
      call check(all(cells(:, 1) == [left + 200, left + 210]), "a signal from an associate name")
    end associate

    call lf_atomic_add(job, cells(1, 2), -3, right)
    call lf_wait_until(job, cells(1, 2), LF_LESS, 0)
    call lf_barrier(world)
    call lf_atomic_swap(job, cells(1, 2), 4, right, old32)
    call lf_atomic_compare_swap(job, words(2), 0_int64, 2_int64**40, right)
    call lf_fence_all(job)
    call lf_atomic_add(job, words(2), 1_int64, right, old64)
    call lf_flush_all(job)
    call lf_barrier(world)
    call check(old32 == -3 .and. cells(1, 2) == 4, "32-bit atomics")
    call check(old64 == 2_int64**40 .and. words(2) == old64 + 1, "64-bit atomics")
    call started_transfers(left, right)
  end subroutine

  subroutine started_transfers(left, right)
    integer, intent(in) :: left, right
    real(real64), pointer, contiguous, asynchronous :: box(:, :), mine(:)
    real(real64), asynchronous :: fetched(300)
    integer(int64), pointer, contiguous :: signal(:)
    type(lf_transfer) :: put, get
    logical :: done
    integer :: stat

    call lf_allocate(job, box, [300, 2])
    call lf_allocate(job, signal, 1)
    call lf_allocate(job, mine, 300, symmetric=.false.)
    mine = me
    call lf_start_put(job, box(:, 1), mine, right, put)
    call lf_transfer_wait(job, put)
    mine = me + 10
    call lf_start_put_signal(job, box(:, 2), mine, signal(1), 1_int64, LF_SIGNAL_SET, right)
    call lf_wait_until(job, signal(1), LF_EQUAL, 1_int64)
    call check(all(nint(box(:, 1)) == left .and. nint(box(:, 2)) == left + 10), "started puts")

    call lf_fence(job, right)
    call lf_start_get(job, fetched, box(:, 2), right, get)
    done = .false.
    do while (.not. done)
      call lf_transfer_test(job, get, done)
    end do
    call check(all(nint(fetched) == me + 10), "a started get")
    call lf_start_get(job, fetched(::2), box(:150, 2), right, stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "destination is not contiguous")
  end subroutine

  subroutine misuse()
    integer, pointer, contiguous :: heap(:, :)
    integer :: local(ranks), stat
    real :: reals(ranks)
    type :: point
      real :: x = 0, y = 0
    end type
    type(point), target :: points(4)
    real, pointer :: line(:), component(:)
    type(lf_plan) :: plan

    local = 0
    reals = 0
    call lf_allocate(job, heap, [ranks, ranks])
    call lf_put(job, heap(:4, 2:2), local(:4), me)
    call lf_plan_alltoall(world, heap(:, 1), heap(2, 2:), plan, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "`receive` has")
    call lf_put(job, heap(1, :), local, 0, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "destination is not contiguous")
    call lf_put(job, heap(:2, 1), local, 0, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "different sizes")
    call lf_alltoall(world, local, heap, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "receive")
    call lf_allgatherv(world, me, local, lf_layout([1, 1]), stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "one entry for each member")
    call lf_allgatherv(world, me, local, lf_layout(peers - 1), stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "negative")
    call lf_checkpoint(job, 1, [lf_array(points%x)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    call lf_checkpoint(job, 1, [lf_array(points(2)%x), lf_array(heap(:, 2))], stat)
    call check(stat == LF_OK, "dense parts can be saved")
    call lf_allocate(job, line, 4)
    call lf_start_get(job, reals(::2), line(:3), 0, stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "destination is not contiguous")
    call lf_start_put(job, line(:3), reals(::2), 0, stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "source is not contiguous")
    points%y = [1, 2, 3, 4]
    component => points%y
    call lf_put(job, line, component, me)
    call lf_flush(job, me)
    call check(all(nint(line) == [1, 2, 3, 4]), "a put from a pointer to a component")
    call with_assumed_size(local)
    call lf_broadcast(world, local, merge(1, 0, me == 4), stat)
    call check_error(stat, LF_MISMATCH, "")
    if (me == 4) call lf_allgather(world, 1.0, reals, stat)
    if (me /= 4) call lf_allgather(world, me, local, stat)
    call check_error(stat, LF_MISMATCH, "f32")
    call lf_check(job, stat)
    call check(stat == LF_OK, "the job goes on")
  end subroutine

  subroutine with_assumed_size(array)
    integer, intent(inout) :: array(*)
    integer :: stat

    call lf_alltoall(world, array, array, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "assumed size")
    call lf_allreduce(world, array, LF_SUM, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "assumed size")
    call lf_broadcast(world, array, 0, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "assumed size")
    call lf_allgather(world, me, array, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "receive")
  end subroutine
end module
