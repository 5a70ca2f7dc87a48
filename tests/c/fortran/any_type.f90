! Broadcasts and checkpoints, which take variables of any type.
module test_any_type
  use test_support
  implicit none
  private
  public :: plain_types, owning_types

  type :: settings
    character(5) :: name = ""
    logical :: verbose = .false.
    real(real64) :: dt = 0
  end type

  type :: pair
    type(settings) :: first, second
  end type

  type :: state
    real(real64), allocatable :: u(:)
  end type

  type :: nested
    integer :: n = 0
    type(state) :: inner
  end type

  type :: named
    character(:), allocatable :: name
  end type

contains

  subroutine plain_types()
    type(settings), target :: one, many(3)
    character(7), target :: name, names(2)
    logical, target :: flag, mask(2, 3)
    integer, target :: grid(4, 4)
    integer, allocatable, target :: none(:)
    class(settings), allocatable, target :: dynamic, dynamics(:)
    type(pair), target :: pairs(2)
    type(settings), pointer :: seconds(:)
    integer(int64) :: bytes(4)
    integer :: saved, step, stat

    name = merge("ocean", "     ", me == root)
    names = [name, name]
    flag = me == root
    mask = flag
    many%dt = me
    many%verbose = flag
    if (flag) one = settings("sea", .true., 2)
    call lf_broadcast(world, name, root)
    call lf_broadcast(world, names, root)
    call lf_broadcast(world, flag, root)
    call lf_broadcast(world, mask(1, :), root)
    call lf_broadcast(world, one, root)
    call lf_broadcast(world, many%dt, root)
    call check(name == "ocean" .and. all(names == name) .and. flag, "characters and logicals")
    call check(all(mask(1, :)) .and. all(mask(2, :) .eqv. me == root), "a section of logicals")
    call check(one%name == "sea" .and. one%verbose .and. nint(one%dt) == 2, "a derived type")
    call check(all(nint(many%dt) == root) .and. all(many%verbose .eqv. me == root), "a component")
    many%dt = me
    associate (dts => many%dt)
      call lf_broadcast(world, dts, root)
    end associate
    call check(all(nint(many%dt) == root) .and. all(many%verbose .eqv. me == root), "a named one")
    if (me == root) call lf_broadcast(world, one%dt, root, stat)
    if (me /= root) call lf_broadcast(world, grid(:2, 1), root, stat)
    call check_error(stat, LF_MISMATCH, "f64")

    allocate (none(0))
    grid = me
    call lf_broadcast(world, none, root)
    bytes = -1
    call lf_saved_sizes(job, bytes, saved)
    call check(saved == 0 .and. all(bytes == -1), "no sizes without a checkpoint")
    call lf_checkpoint(job, 1, [lf_array(one), lf_array(many), lf_array(names), lf_array(mask), &
      lf_array(none), lf_array(grid(:2, 2:2))])
    call lf_saved_sizes(job, bytes(:3), saved)
    call check(saved == 6 .and. all(bytes == [24, 72, 14, -1]), "the first saved sizes")
    one = settings()
    many = settings()
    names = ""
    grid = -1
    step = 0
    call lf_restore(job, step, [lf_array(one), lf_array(many), lf_array(names), lf_array(mask), &
      lf_array(none), lf_array(grid(:2, 2:2))])
    call check(one%name == "sea" .and. all(nint(many%dt) == root), "restored derived types")
    call check(all(names == name) .and. count(grid == me) == 2, "restored characters and sections")

    allocate (dynamic, source=one)
    allocate (dynamics, source=many)
    call lf_checkpoint(job, 2, [lf_array(dynamic), lf_array(dynamics), lf_array(name)])
    one = settings()
    many = settings()
    names = ""
    call lf_restore(job, step, [lf_array(one), lf_array(many), lf_array(names(2))])
    call check(nint(one%dt) == 2 .and. all(nint(many%dt) == root), "polymorphic variables")
    call check(names(1) == "" .and. names(2) == name, "a restored name")

    seconds => pairs%second
    call lf_checkpoint(job, 2, [lf_array(seconds)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    call lf_checkpoint(job, 2, [lf_array(pairs%second)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    call lf_checkpoint(job, 2, [lf_array(many%name)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    call lf_checkpoint(job, 2, [lf_array(grid(4:1:-1, 1))], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
  end subroutine

  subroutine owning_types()
    type(state), target :: one, many(2, 2)
    type(nested), target :: deep
    type(named), target :: text
    integer :: step, stat

    allocate (one%u(3), source=1.0_real64)
    call lf_checkpoint(job, 1, [lf_array(one%u), lf_array(one)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "allocatable component")
    call lf_checkpoint(job, 1, [lf_array(many)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "allocatable component")
    step = 0
    call lf_restore(job, step, [lf_array(deep)], stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "allocatable component")
    call lf_broadcast(world, text, root, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "allocatable component")
    call lf_broadcast(world, many, root, stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "array of a derived type")
    call lf_checkpoint(job, 1, [lf_array(one%u), lf_array(deep%n)])
  end subroutine
end module
