! Broadcasts and checkpoints, which take variables of any type.
module test_any_type
  use test_support
  implicit none
  private
  public :: plain_types, owning_types, strings, pointing_types, any_values, extended_types

  logical, parameter :: plain = .true.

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

  type :: pointing
    integer :: n = 0
    real(real64), pointer :: u(:, :) => null()
    class(settings), pointer :: list(:) => null()
  end type

  type :: linked
    integer :: n = 0
    real(real64), pointer :: depth
  end type

  type :: calling
    procedure(), pointer, nopass :: routine => null()
  end type

  type :: in_sequence
    sequence
    character :: letter = ""
    character, pointer :: other => null()
  end type

  type, extends(settings) :: linked_settings
    type(settings), pointer :: next => null()
  end type

  type :: label(n)
    integer, len :: n
    character(n) :: text
  end type

  type :: column(n)
    integer, len :: n
    real :: values(n)
  end type

  type :: field(k)
    integer, kind :: k
    real(k), allocatable :: values(:)
  end type

  type, extends(settings) :: more_settings
    integer(int64) :: seeds(20) = 0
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
    character(5), pointer :: labels(:)
    complex :: waves(3)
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
    call lf_broadcast(world, one, root, plain=plain)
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
    call lf_checkpoint(job, 1, [lf_array(one, plain), lf_array(many, plain), lf_array(names), &
      lf_array(mask), lf_array(none), lf_array(grid(:2, 2:2))])
    call lf_saved_sizes(job, bytes(:3), saved)
    call check(saved == 6 .and. all(bytes == [24, 72, 14, -1]), "the first saved sizes")
    one = settings()
    many = settings()
    names = ""
    grid = -1
    step = 0
    call lf_restore(job, step, [lf_array(one, plain), lf_array(many, plain), lf_array(names), &
      lf_array(mask), lf_array(none), lf_array(grid(:2, 2:2))])
    call check(one%name == "sea" .and. all(nint(many%dt) == root), "restored derived types")
    call check(all(names == name) .and. count(grid == me) == 2, "restored characters and sections")

    allocate (dynamic, source=one)
    allocate (dynamics, source=many)
    call lf_checkpoint(job, 2, [lf_array(dynamic, plain), lf_array(dynamics, plain), lf_array(name)])
    one = settings()
    many = settings()
    names = ""
    call lf_restore(job, step, [lf_array(one, plain), lf_array(many, plain), lf_array(names(2))])
    call check(nint(one%dt) == 2 .and. all(nint(many%dt) == root), "polymorphic variables")
    call check(names(1) == "" .and. names(2) == name, "a restored name")

    seconds => pairs%second
    call lf_checkpoint(job, 2, [lf_array(seconds, plain)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    call lf_checkpoint(job, 2, [lf_array(pairs%second, plain)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    call lf_checkpoint(job, 2, [lf_array(pairs(1:1)%second, plain)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    pairs(2)%second%name = "lake"
    call lf_checkpoint(job, 2, [lf_array(pairs(2)%second%name)])
    call lf_restore(job, step, [lf_array(one%name)])
    call check(one%name == "lake", "a string in an element")
    ! gfortran 12 gives the second a wrong address, and describes both alike.
    call lf_checkpoint(job, 2, [lf_array(pairs(2:2)%second%name)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    labels => many%name
    call lf_restore(job, step, [lf_array(labels(2:2))], stat=stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
    waves = cmplx(me, me)
    call lf_broadcast(world, waves%im, root)
    call check(all(nint(waves%re) == me .and. nint(waves%im) == root), "imaginary parts")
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

  subroutine strings()
    integer, parameter :: wide = selected_char_kind("ISO_10646")
    character(9, wide), parameter :: right = wide_"North Sea"
    character(9, wide), target :: title, titles(3)
    character(:, wide), allocatable, target :: deferred
    character(4), target :: words(3)
    character(:), allocatable, target, save :: lone(:)
    integer :: step, stat

    title = merge(right, repeat(wide_"-", 9), me == root)
    titles = title
    deferred = title
    words = merge("abcd", "----", me == root)
    call lf_broadcast(world, title, root)
    call lf_broadcast(world, titles(::2), root)
    call lf_broadcast(world, deferred, root)
    call lf_broadcast(world, words(:)(2:3), root)
    call check(title == right .and. deferred == right, "wide strings")
    call check(all(titles(::2) == right) .and. (titles(2) == right .eqv. me == root), "a section")
    call check(all(words == merge("abcd", "-bc-", me == root)), "substrings")
    titles = right
    call lf_checkpoint(job, 1, [lf_array(title), lf_array(titles), lf_array(deferred)])
    title = wide_""
    titles = wide_""
    deferred(:) = wide_""
    call lf_restore(job, step, [lf_array(title), lf_array(titles), lf_array(deferred)])
    call check(title == right .and. all(titles == right) .and. deferred == right, "restored ones")
    allocate (character(4) :: lone(1))
    lone(:) = "sea"
    call lf_checkpoint(job, 2, [lf_array(lone), lf_array(titles(2:2)), lf_array(words(3:))])
    call lf_restore(job, step, [lf_array(words(:1)), lf_array(titles(:1)), lf_array(lone)])
    call check(words(1) == "sea" .and. lone(1) == words(3), "arrays of one string")
    call lf_checkpoint(job, 2, [lf_array(words(:)(2:3))], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
  end subroutine

  subroutine pointing_types()
    type(pointing), target :: one, many(3)
    type(linked), target :: link
    type(calling), target :: callback
    type(in_sequence), target :: sequenced
    type(column(5)), target :: water
    type(label(5)), target :: title
    type(field(real32)), target, save :: air
    class(settings), allocatable, target :: dynamic, dynamics(:)
    real(real64), target :: grid(4, 4)
    integer :: stat

    link%n = me
    link%depth => grid(1, 1)
    call refused(link)
    link%depth => null()
    call refused(link)
    one%u => grid
    call refused(one)
    call refused(callback)
    call refused(sequenced)
    water%values = 1
    call refused(water)
    title%text = "North"
    call refused(title)
    allocate (air%values(3))
    call refused(air)
    deallocate (air%values)
    allocate (linked_settings :: dynamic, dynamics(2))
    call refused(dynamic)
    call lf_checkpoint(job, 1, [lf_array(dynamics)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
    call lf_checkpoint(job, 1, [lf_array(grid), lf_array(many, plain=.false.)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")

  contains

    subroutine refused(variable)
      class(*), target :: variable
      integer :: step

      call lf_checkpoint(job, 1, [lf_array(variable)], stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
      step = 0
      call lf_restore(job, step, [lf_array(variable)], stat=stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
      call lf_broadcast(world, variable, root, stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
      call check(link%n == me, "nothing has arrived")
    end subroutine
  end subroutine

  ! No value changes whether a type is taken.
  subroutine any_values()
    type :: words
      integer(int64) :: values(32) = 0
    end type
    type :: three
      integer :: values(3)
    end type
    type(pointing), target :: one
    type(words), target :: stale, back
    type(three), target :: small(2)
    type(state), target :: owner
    real(real64), target :: grid(4, 4)
    integer :: step, stat

    ! What an unset part often holds: the descriptor of an earlier call's argument.
    one%u => grid
    if (me == root) stale%values(:12) = transfer(one, stale%values, 12)
    call lf_broadcast(world, stale, root, plain=.true.)
    call check(any(stale%values /= 0), "a broadcast of what looks like a pointer")
    small = three(me)
    call lf_broadcast(world, small(2), root)
    call lf_checkpoint(job, 1, [lf_array(stale, plain=.true.), lf_array(small)])
    small = three(-1)
    step = 0
    call lf_restore(job, step, [lf_array(back, plain=.true.), lf_array(small)])
    call check(all(back%values == stale%values), "a checkpoint of what looks like a pointer")
    call check(all(small%values(3) == [me, root]), "a type whose size rules out a pointer")
    call lf_checkpoint(job, 1, [lf_array(owner, plain=.true.)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "allocatable component")
  end subroutine

  subroutine extended_types()
    class(settings), allocatable, target :: dynamics(:)
    type(more_settings), target :: copies(3)
    integer :: step, stat

    copies(3)%seeds = 7
    allocate (dynamics, source=copies)
    copies(3)%seeds = 0
    call lf_checkpoint(job, 1, [lf_array(dynamics, plain)])
    call lf_restore(job, step, [lf_array(copies, plain)])
    call check(all(copies(3)%seeds == 7), "an array of an extended type")
    call lf_checkpoint(job, 2, [lf_array(dynamics(::2), plain)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
  end subroutine
end module
