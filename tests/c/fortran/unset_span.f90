! gfortran leaves the unit of the strides unset in the arrays of a parameterized type. So it is
! whatever the variable's block held before.
module columns
  use test_support
  implicit none

  type :: cell
    real(real64) :: heat, salt
  end type

  type :: column(n)
    integer, len :: n
    real(real64) :: depth(n), grid(2, n)
    character(3) :: names(n)
    type(cell) :: cells(n)
    complex(real64) :: waves(n)
  end type

  real(real64), parameter :: steps(4) = [1, 2, 3, 4]

contains

  ! The next small block from malloc will hold `leftover` in each word.
  subroutine leave_behind(leftover)
    integer(int64), intent(in) :: leftover
    integer(int64), allocatable, volatile :: table(:)
    integer :: words

    do words = 3, 64
      allocate (table(words))
      table = leftover
      deallocate (table)
    end do
  end subroutine

  subroutine try(leftover)
    integer(int64), intent(in) :: leftover
    type(column(:)), allocatable, target :: sea
    real(real64), pointer :: depth(:)
    integer :: step

    call leave_behind(leftover)
    allocate (column(4) :: sea)
    sea%depth(1:4) = steps + me
    sea%grid(1, 1:4) = steps + me
    sea%grid(2, 1:4) = -steps - me
    sea%names(1:4) = achar(iachar("a") + me)
    call lf_checkpoint(job, 1, [lf_array(sea%depth), lf_array(sea%grid), lf_array(sea%names)])

    call lf_broadcast(world, sea%depth, root)
    call lf_broadcast(world, sea%grid, root)
    call lf_broadcast(world, sea%names, root)
    call check_from(root, "a broadcast")
    call lf_restore(job, step, [lf_array(sea%depth), lf_array(sea%grid), lf_array(sea%names)])
    call check_from(me, "a restore")

    depth => sea%depth
    call use_pointer(depth, sea%depth)
    if (leftover >= -8) call use_pointer_backwards(depth, sea%depth)
    deallocate (sea)

  contains

    subroutine check_from(rank, what)
      integer, intent(in) :: rank
      character(*), intent(in) :: what

      call check(all(nint(sea%depth(1:4) - steps) == rank), what // " of numbers")
      call check(all(nint(sea%grid(1, 1:4) - steps) == rank), what // " of a first row")
      call check(all(nint(sea%grid(2, 1:4) + steps) == -rank), what // " of a second row")
      call check(all(sea%names(1:4) == achar(iachar("a") + rank)), what // " of strings")
    end subroutine
  end subroutine

  ! The pointer has copied the leftover, so its values are set and read through `values`.
  subroutine use_pointer(depth, values)
    real(real64), pointer, intent(in) :: depth(:)
    real(real64), target :: values(:)
    real(real64), pointer :: heap(:)
    real(real64), target :: gathered(2, ranks)
    type(lf_plan) :: plan

    values = steps + me
    call lf_allreduce(world, depth(::2), LF_MAX)
    call check(all(nint(values - steps) == [ranks - 1, me, ranks - 1, me]), "a reduced section")

    values = steps + me
    call lf_plan_allgather(world, depth(::3), gathered, plan)
    call lf_plan_start(plan)
    call lf_plan_wait(plan)
    call lf_plan_free(plan)
    call check(all(nint(gathered(1, :)) == 1 + peers .and. nint(gathered(2, :)) == 4 + peers), &
      "a plan on a section")

    call lf_allocate(job, heap, 4)
    call lf_put(job, heap, depth, me)
    call lf_flush(job, me)
    call check(all(nint(heap - steps) == me), "a put")
    call lf_free(job, heap)
  end subroutine

  subroutine use_pointer_backwards(depth, values)
    real(real64), pointer, intent(in) :: depth(:)
    real(real64), target :: values(:)
    real(real64), pointer :: heap(:)

    call lf_allocate(job, heap, 4)
    heap = steps + me
    call lf_get(job, depth(4:1:-1), heap, me)
    call check(all(nint(values(4:1:-1) - steps) == me), "a get into a section")
    call lf_free(job, heap)
  end subroutine

  ! gfortran multiplies the leftover into the strides of such a procedure.
  subroutine gather_in_bind_c(depth) bind(c)
    use, intrinsic :: iso_c_binding, only: c_double
    real(c_double) :: depth(:)
    real(c_double) :: gathered(size(depth), ranks)
    integer :: stat

    call lf_allgather(world, depth, gathered, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "where this component lies")
  end subroutine

  ! Here a negative span is no leftover.
  subroutine reduce_in_bind_c(waves) bind(c)
    use, intrinsic :: iso_c_binding, only: c_double_complex
    complex(c_double_complex), target :: waves(:)
    integer :: stat

    call lf_allreduce(world, waves, LF_SUM, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "where this component lies")
  end subroutine
end module

program unset_span
  use columns
  implicit none
  ! The last two are an address and the real 1.
  integer(int64), parameter :: leftovers(*) = [-99_int64, -999_int64, -8_int64, -huge(1_int64), &
    0_int64, 1_int64, 2_int64, 2_int64**62, huge(1_int64), 2_int64**47 - 4096, &
    transfer(1.0_real64, 1_int64)]
  integer :: i

  call lf_join(job)
  world = lf_world(job)
  me = lf_rank(job)
  do i = 1, size(leftovers)
    call try(leftovers(i))
  end do
  call refuse_component(8_int64)
  call refuse_reversed_pointer()
  call refuse_negated_span()
  call refuse_lost_stride(0_int64)
  call lf_leave(job)

contains

  ! This leftover makes the cells look like an array of their salt.
  subroutine refuse_component(leftover)
    integer(int64), intent(in) :: leftover
    type(column(:)), allocatable, target :: sea
    integer :: stat

    call leave_behind(leftover)
    allocate (column(4) :: sea)
    call lf_checkpoint(job, 3, [lf_array(sea%cells%salt)], stat)
    call check(stat == LF_INVALID_ARGUMENT, "a leftover of the component's size is not believed")
    call lf_checkpoint(job, 3, [lf_array(sea%waves%re)], stat)
    call check(stat == LF_INVALID_ARGUMENT, "nor is one of the real part's size")
    deallocate (sea)
  end subroutine

  ! Its span is true, though from the wrong start that gfortran gives it, it ends far below `cells`.
  subroutine refuse_reversed_pointer()
    type :: large_cell
      real(real64) :: heat, others(99)
    end type
    type(large_cell), allocatable, target :: cells(:)
    real(real64), pointer :: heat(:)

    allocate (cells(100000))
    heat => cells%heat
    call reduce_backwards(heat)
  end subroutine

  subroutine refuse_lost_stride(leftover)
    integer(int64), intent(in) :: leftover
    type(column(:)), allocatable, target :: sea

    call leave_behind(leftover)
    allocate (column(4) :: sea)
    sea%depth(1:4) = steps
    call gather_in_bind_c(sea%depth)
    deallocate (sea)
  end subroutine

  subroutine refuse_negated_span()
    type :: odd_cell
      complex(real64) :: wave
      real(real64) :: heat
    end type
    type(odd_cell), target :: cells(4)
    complex(real64), pointer :: waves(:)

    waves => cells(4:1:-1)%wave
    call reduce_in_bind_c(waves)
  end subroutine

  subroutine reduce_backwards(heat)
    real(real64), pointer, intent(in) :: heat(:)
    integer :: stat

    call lf_allreduce(world, heat(size(heat):1:-1000), LF_MAX, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "where this component lies")
  end subroutine
end program
