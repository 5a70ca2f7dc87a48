! Broadcasts and checkpoints, which take variables of any type.
module test_any_type
  use test_support
  implicit none
  private
  public :: plain_types, owning_types, strings, pointing_types, extended_types, any_strings, copies
  public :: parameterized_types, large_record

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

  type :: column(n)
    integer, len :: n
    real :: values(n)
  end type

  type :: field(k)
    integer, kind :: k
    real(k), allocatable :: values(:)
  end type

  type :: label(n)
    integer, len :: n
    integer :: number
    character(n) :: text
  end type

  type :: boxed(k)
    integer, kind :: k
    real(k), allocatable :: value
  end type

  type :: numbers(k)
    integer, kind :: k
    integer(k) :: like_address, like_length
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
    call lf_checkpoint(job, 2, [lf_array(pairs(1:1)%second)], stat)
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
    type(column(5)), target :: water
    type(field(real32)), target, save :: air
    real(real64), target :: grid(4, 4)
    type(settings), target :: list(2)
    integer :: stat

    one%n = me
    call lf_checkpoint(job, 1, [lf_array(one), lf_array(many)])
    call lf_broadcast(world, one, root)
    call check(one%n == root, "null pointers are values")

    allocate (one%u(-1:1, 2))
    call refused(one)
    deallocate (one%u)
    call lf_allocate(job, one%u, [2, 2])
    call refused(one)
    one%u => grid(4:1:-2, :)
    call refused(one)
    one%u => null()
    one%list => list
    call refused(one)
    many(3)%u => grid
    call lf_checkpoint(job, 1, [lf_array(many)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
    water%values = 1
    call refused(water)
    allocate (air%values(3))
    call refused(air)
    deallocate (air%values)

  contains

    subroutine refused(variable)
      class(*), target :: variable

      call lf_checkpoint(job, 1, [lf_array(variable)], stat)
      call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
      one%n = me
      call lf_broadcast(world, variable, root, stat)
      if (me == root) call check_error(stat, LF_INVALID_ARGUMENT, "pointer component")
      if (me /= root) call check_error(stat, LF_MISMATCH, "")
      call check(one%n == me, "nothing has arrived")
    end subroutine
  end subroutine

  ! gfortran gives these no finalizer, and keeps a string or a scalar as a bare address.
  subroutine parameterized_types()
    use, intrinsic :: iso_c_binding, only: c_loc
    type(label(5)), target :: sea
    type(boxed(real64)), target, save :: box
    type(numbers(int64)), target :: plain
    integer :: step, stat

    sea%number = me
    sea%text = "North"
    call lf_checkpoint(job, 1, [lf_array(sea)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "type parameter")
    call lf_broadcast(world, sea, root, stat)
    if (me == root) call check_error(stat, LF_INVALID_ARGUMENT, "type parameter")
    if (me /= root) call check_error(stat, LF_MISMATCH, "")
    call check(sea%number == me .and. sea%text == "North", "nothing has changed")

    allocate (box%value, source=1.0_real64)
    call lf_checkpoint(job, 1, [lf_array(box)], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "component")
    deallocate (box%value)

    plain%like_address = transfer(c_loc(plain%like_length), plain%like_address)
    plain%like_length = me
    call lf_checkpoint(job, 1, [lf_array(plain)])
    call lf_broadcast(world, plain, root)
    call check(plain%like_length == root, "a type with a kind parameter")
    call lf_restore(job, step, [lf_array(plain)])
    call check(plain%like_length == me, "a restored one")
  end subroutine

  ! Numbers that look like addresses must cost no more than others. The time is the processor's.
  subroutine large_record()
    type :: mesh
      integer(int64) :: offsets(2000000)
    end type
    type(mesh), allocatable, target :: state
    real :: like_addresses, odd

    allocate (state)
    odd = least_time(1_int64)
    like_addresses = least_time(0_int64)
    call check(like_addresses < 2 * odd + 0.1, "a table of offsets is saved as fast as any")

  contains

    real function least_time(shift) result(least)
      integer(int64), intent(in) :: shift
      real :: before, after
      integer :: i

      do i = 1, size(state%offsets)
        state%offsets(i) = 8_int64 * i + shift
      end do
      least = huge(least)
      do i = 1, 3
        call cpu_time(before)
        call lf_checkpoint(job, i, [lf_array(state)])
        call cpu_time(after)
        least = min(least, after - before)
      end do
    end function
  end subroutine

  subroutine extended_types()
    class(settings), allocatable, target :: dynamics(:)
    type(more_settings), target :: copies(3)
    integer :: step, stat

    copies(3)%seeds = 7
    allocate (dynamics, source=copies)
    copies(3)%seeds = 0
    call lf_checkpoint(job, 1, [lf_array(dynamics)])
    call lf_restore(job, step, [lf_array(copies)])
    call check(all(copies(3)%seeds == 7), "an array of an extended type")
    call lf_checkpoint(job, 2, [lf_array(dynamics(::2))], stat)
    call check_error(stat, LF_INVALID_ARGUMENT, "not contiguous")
  end subroutine

  subroutine any_strings()
    character(8), target :: names(3), back(3)
    class(*), allocatable, target :: dynamic(:)
    integer :: step, stat

    names = ["salinity", "pressure", "velocity"]
    call save_any(names)
    call check_saved(names)
    allocate (dynamic, source=names)
    call lf_checkpoint(job, 1, [lf_array(dynamic)], stat)
    call check_saved(names)
    call lf_checkpoint(job, 1, [lf_array(dynamic(2:3))], stat)
    call check_saved(names(2:3))
    call litter_the_stack()
    call save_moved_numbers()

  contains

    subroutine litter_the_stack()
      integer, volatile :: scratch(2000)

      scratch = 77
    end subroutine

    ! move_alloc leaves the length of a string unset.
    subroutine save_moved_numbers()
      integer, allocatable :: built(:)
      class(*), allocatable, target :: moved(:)
      integer, target :: restored(5)

      allocate (built(5), source=7)
      call move_alloc(built, moved)
      call lf_checkpoint(job, 1, [lf_array(moved)])
      call lf_restore(job, step, [lf_array(restored)])
      call check(all(restored == 7), "numbers through class(*)")
    end subroutine

    subroutine save_any(values)
      class(*), target :: values(:)

      call lf_checkpoint(job, 1, [lf_array(values)], stat)
    end subroutine

    ! Refused, unless the compiler tells where they lie.
    subroutine check_saved(expected)
      character(*), intent(in) :: expected(:)

      if (stat /= LF_OK) then
        call check_error(stat, LF_INVALID_ARGUMENT, "class(*)")
      else
        back = ""
        call lf_restore(job, step, [lf_array(back(:size(expected)))])
        call check(all(back(:size(expected)) == expected), "strings through class(*)")
      end if
    end subroutine
  end subroutine

  ! Arrays that count from 0 look like the compiler's copies.
  subroutine copies()
    real, target, save :: fixed(0:9, 0:1)
    real, allocatable, target :: u(:), back(:)
    integer :: power, step, stat

    fixed = 1
    do power = 0, 6
      allocate (u(0:10**power), back(0:10**power), source=real(power))
      call lf_checkpoint(job, 1, [lf_array(u), lf_array(fixed)])
      back = -1
      call lf_restore(job, step, [lf_array(back), lf_array(fixed)])
      call check(all(nint(back) == power), "an array that counts from 0")
      ! Which larger block malloc hands out next depends on the other threads.
      if (power <= 1 .and. command_argument_count() > 1) then
        call lf_checkpoint(job, 2, [lf_array(2 * u)], stat)
        call check_error(stat, LF_INVALID_ARGUMENT, "freed")
        call lf_checkpoint(job, 2, [lf_array(repeat("a", size(u)))], stat)
        call check_error(stat, LF_INVALID_ARGUMENT, "freed")
        call lf_restore(job, step, [lf_array(2 * u), lf_array(fixed)], stat=stat)
        call check_error(stat, LF_INVALID_ARGUMENT, "freed")
      end if
      deallocate (u, back)
    end do
  end subroutine
end module
