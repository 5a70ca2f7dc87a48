! Decompositions, transposes and halos. Cells count from 1 and the first dimension runs fastest, so
! every list is reversed on its way to C.
module landfall3_grids
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  use landfall2_memory
  implicit none
  private
  public :: lf_decomposition, lf_decompose, lf_decompose_evenly, lf_decomposition_box
  public :: lf_decomposition_free, lf_grid_array, lf_plan_transpose, lf_halo, lf_plan_halo
  public :: lf_halo_run, lf_halo_release, lf_halo_start, lf_halo_test, lf_halo_wait, lf_halo_free
  public :: grid_array_of, to_c, c_grid_array, stored, extents_of  ! For the other inner modules.

  integer, parameter :: MOST = 4
  integer(c_int64_t), parameter :: NO_LAYERS = huge(0_c_int64_t)  ! LF_NO_LAYERS of C.

  type :: lf_decomposition
    type(c_ptr) :: handle = c_null_ptr  ! The C API's lf_decomposition*.
    type(c_ptr), private :: job = c_null_ptr
    integer, private :: member = 0, dimensions = 0
  end type

  ! A variable that holds a rank's box. It has no `stat`, so the call that takes it reports its flaw.
  type :: lf_grid_array
    private
    ! If no function lf_grid_array takes an argument, gfortran's error names this component.
    logical :: give_a_target_array_of_numbers_or_lf_bytes = .true.
    type(memory) :: view
    integer :: rank = -1  ! Bytes may have none.
    integer(c_int64_t) :: extents(15) = 0
    integer :: lower(MOST) = 1
    ! Their sizes are -1 if they were not given.
    integer :: margins_size = -1, order_size = -1
    integer :: margins(MOST) = 0, order(MOST) = [1, 2, 3, 4]
  end type

  type :: lf_halo
    type(c_ptr) :: handle = c_null_ptr
    type(c_ptr), private :: job = c_null_ptr
    ! Unless the box is empty. They have their margins, whether or not those were given.
    type(lf_grid_array), allocatable, private :: forms(:)
    integer, private :: first(MOST) = 0  ! Of the box.
  end type

  type, bind(c) :: c_grid_array
    type(c_ptr) :: data = c_null_ptr
    integer(c_size_t) :: bytes = 0, element_bytes = 1
    type(c_ptr) :: tag = c_null_ptr
    integer(c_int64_t) :: margins(MOST) = 0
    type(c_ptr) :: margins_after = c_null_ptr
    integer(c_int64_t) :: layers = 1
    type(c_ptr) :: order = c_null_ptr
  end type

  ! What a c_grid_array points to.
  type :: stored
    integer(c_int64_t) :: margins_after(MOST) = 0, order(MOST) = 0
    character(21, c_char) :: tag = ""
  end type

  type, bind(c) :: c_halo_options
    integer(c_int64_t) :: widths(MOST) = 0
    type(c_ptr) :: widths_after = c_null_ptr
    logical(c_bool) :: periodic(MOST) = .false., without_corners = .false.
  end type

  type, bind(c) :: c_place
    type(c_ptr) :: data
    integer(c_size_t) :: bytes
  end type

  interface lf_halo_run
    module procedure run_list
  end interface

  abstract interface
    integer(c_int) function on_halo(halo) bind(c)
      import
      type(c_ptr), value :: halo
    end function
  end interface
  procedure(on_halo), bind(c, name="lf_halo_run") :: c_halo_run
  procedure(on_halo), bind(c, name="lf_halo_release") :: c_halo_release
  procedure(on_halo), bind(c, name="lf_halo_start") :: c_halo_start
  procedure(on_halo), bind(c, name="lf_halo_wait") :: c_halo_wait
  procedure(on_halo), bind(c, name="lf_halo_free") :: c_halo_free

  interface
    integer(c_int) function c_decompose(team, dimensions, shape, first, count, grid) &
      bind(c, name="lf_decompose")
      import
      type(c_ptr), value :: team
      integer(c_int), value :: dimensions
      integer(c_int64_t), intent(in) :: shape(*), first(*), count(*)
      type(c_ptr), intent(out) :: grid
    end function

    integer(c_int) function c_decompose_evenly(team, dimensions, shape, parts, grid) &
      bind(c, name="lf_decompose_evenly")
      import
      type(c_ptr), value :: team
      integer(c_int), value :: dimensions
      integer(c_int64_t), intent(in) :: shape(*), parts(*)
      type(c_ptr), intent(out) :: grid
    end function

    integer(c_int) function c_box(grid, member, first, count) bind(c, name="lf_decomposition_box")
      import
      type(c_ptr), value :: grid
      integer(c_int), value :: member
      integer(c_int64_t), intent(inout) :: first(*), count(*)
    end function

    subroutine c_decomposition_free(grid) bind(c, name="lf_decomposition_free")
      import
      type(c_ptr), value :: grid
    end subroutine

    integer(c_int) function c_plan_transpose(from, source, to, destination, plan) &
      bind(c, name="lf_plan_transpose")
      import
      type(c_ptr), value :: from, to
      type(c_grid_array), intent(in) :: source, destination
      type(c_ptr), intent(out) :: plan
    end function

    integer(c_int) function c_plan_halo(grid, arrays, count, options, halo) &
      bind(c, name="lf_plan_halo")
      import
      type(c_ptr), value :: grid
      type(c_grid_array), intent(in) :: arrays(*)
      integer(c_size_t), value :: count
      type(c_halo_options), intent(in) :: options
      type(c_ptr), intent(out) :: halo
    end function

    integer(c_int) function c_halo_use(halo, arrays, count) bind(c, name="lf_halo_use")
      import
      type(c_ptr), value :: halo
      type(c_place), intent(in) :: arrays(*)
      integer(c_size_t), value :: count
    end function

    integer(c_int) function c_halo_test(halo, done) bind(c, name="lf_halo_test")
      import
      type(c_ptr), value :: halo
      logical(c_bool), intent(out) :: done
    end function
  end interface

contains

  pure function reversed(values)
    integer, intent(in) :: values(:)
    integer(c_int64_t) :: reversed(size(values))

    reversed = values(size(values):1:-1)
  end function

  integer(c_int) function length_status(name, length, dimensions) result(status)
    character(*), intent(in) :: name
    integer, intent(in) :: length, dimensions

    status = LF_OK
    if (length /= dimensions) status = rejected(name // " needs one entry for each dimension of the grid")
  end function

  subroutine adopt(grid, team, dimensions)
    type(lf_decomposition), intent(inout) :: grid
    type(lf_team), intent(in) :: team
    integer, intent(in) :: dimensions

    if (c_associated(grid%handle)) then
      grid = lf_decomposition(grid%handle, c_team_job(team%handle), lf_rank(team), dimensions)
    end if
  end subroutine

  ! The box is empty if `last` is below `first` in any dimension.
  subroutine lf_decompose(team, shape, first, last, grid, stat)
    type(lf_team), intent(in) :: team
    integer, intent(in) :: shape(:), first(:), last(:)
    type(lf_decomposition), intent(out) :: grid
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = length_status("first", size(first), size(shape))
    if (status == LF_OK) status = length_status("last", size(last), size(shape))
    if (status == LF_OK) then
      if (all(last >= first) .and. any(first < 1 .or. last > shape)) then
        status = rejected("the box must lie between 1 and the shape in each dimension")
      end if
    end if
    if (status == LF_OK) then
      status = c_decompose(team%handle, size(shape), reversed(shape), reversed(first) - 1, &
        max(reversed(last) - reversed(first) + 1, 0_c_int64_t), grid%handle)
    end if
    call adopt(grid, team, size(shape))
    call conclude("lf_decompose", status, stat)
  end subroutine

  subroutine lf_decompose_evenly(team, shape, grid, parts, stat)
    type(lf_team), intent(in) :: team
    integer, intent(in) :: shape(:)
    type(lf_decomposition), intent(out) :: grid
    integer, intent(in), optional :: parts(:)
    integer, intent(out), optional :: stat
    integer :: cuts(size(shape))
    integer(c_int) :: status

    status = LF_OK
    cuts = 0
    if (present(parts)) status = length_status("parts", size(parts), size(shape))
    if (status == LF_OK) then
      if (present(parts)) cuts = parts
      status = c_decompose_evenly(team%handle, size(shape), reversed(shape), reversed(cuts), grid%handle)
    end if
    call adopt(grid, team, size(shape))
    call conclude("lf_decompose_evenly", status, stat)
  end subroutine

  subroutine lf_decomposition_box(grid, first, last, member, stat)
    type(lf_decomposition), intent(in) :: grid
    integer, intent(out) :: first(:), last(:)
    integer, intent(in), optional :: member
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: offset(MOST), count(MOST)
    integer(c_int) :: status, whose

    whose = grid%member
    if (present(member)) whose = member
    status = c_box(grid%handle, whose, offset, count)
    if (status == LF_OK) status = length_status("first", size(first), grid%dimensions)
    if (status == LF_OK) status = length_status("last", size(last), grid%dimensions)
    if (status == LF_OK) then
      first = int(offset(grid%dimensions:1:-1)) + 1
      last = first + int(count(grid%dimensions:1:-1)) - 1
    end if
    call conclude("lf_decomposition_box", status, stat)
  end subroutine

  subroutine lf_decomposition_free(grid, stat)
    type(lf_decomposition), intent(inout) :: grid
    integer, intent(out), optional :: stat

    call c_decomposition_free(grid%handle)
    grid = lf_decomposition()
    call conclude("lf_decomposition_free", LF_OK, stat)
  end subroutine

  ! `first` has the subscripts of the box's first cell in an array whose bounds begin at `lower`.
  type(lf_grid_array) function grid_array_of(view, extents, lower, first, order) result(array)
    type(memory), intent(in) :: view
    integer(c_int64_t), intent(in), optional :: extents(:)
    integer, intent(in), optional :: lower(:), first(:), order(:)
    integer :: d

    array%view = view
    if (view%flaw == SOUND .and. .not. view%contiguous) array%view%flaw = STRIDED
    if (present(extents)) then
      array%rank = min(size(extents), size(array%extents))
      array%extents(:array%rank) = max(extents(:array%rank), 0_c_int64_t)
    end if
    if (present(lower)) array%lower(:min(size(lower), MOST)) = lower(:min(size(lower), MOST))
    if (present(first)) then
      array%margins_size = size(first)
      do d = 1, min(size(first), MOST)
        array%margins(d) = first(d) - array%lower(d)
      end do
    end if
    if (present(order)) then
      array%order_size = size(order)
      array%order(:min(size(order), MOST)) = order(:min(size(order), MOST))
    end if
  end function

  ! The slowest first, as C has them.
  function extents_of(array) result(extents)
    type(lf_grid_array), intent(in) :: array
    integer(c_int64_t) :: extents(max(array%rank, 0))

    extents = array%extents(array%rank:1:-1)
  end function

  ! Whether bounds from `lower`, which count globally or locally, put so many cells before a box.
  elemental logical function shows_margin(lower, box_first, margin)
    integer, intent(in) :: lower, box_first, margin

    shows_margin = lower + margin == box_first .or. lower + margin == 1
  end function

  ! Works out the margins and layers from the array's bounds. `described` points into `room`. With
  ! `widths`, an array that counts from 1 may also have just the room for them.
  integer(c_int) function to_c(array, name, grid, described, room, widths) result(status)
    type(lf_grid_array), intent(in) :: array
    character(*), intent(in) :: name
    type(lf_decomposition), intent(in) :: grid
    type(c_grid_array), intent(out) :: described
    type(stored), intent(out), target :: room
    integer, intent(in), optional :: widths(:)
    integer(c_int64_t) :: offset(MOST), count(MOST), spare, before, layers
    integer :: n, d, axis, order(MOST)
    logical :: is_settled
    character(200) :: complaint, advice

    n = grid%dimensions
    order = array%order
    status = c_box(grid%handle, grid%member, offset, count)
    if (status /= LF_OK) return
    if (array%margins_size >= 0) status = length_status(name // ": first", array%margins_size, n)
    if (array%order_size >= 0 .and. (array%order_size /= n .or. any([(all(order(:n) /= d), d = 1, n)]))) then
      status = rejected(name // ": order must list each dimension of the grid once")
    end if
    if (array%view%flaw /= SOUND) status = flaw_status(array%view%flaw, name)
    if (array%rank < n) status = rejected(name // " has fewer dimensions than the grid")
    if (status /= LF_OK) return

    layers = 1
    if (count(1) /= 0) layers = product(array%extents(n + 1:array%rank))
    described = c_grid_array(array%view%address, array%view%bytes, array%view%element_bytes, &
      array%view%tag, 0, c_loc(room%margins_after), merge(layers, NO_LAYERS, layers /= 0), &
      c_loc(room%order))
    do d = 1, n
      axis = n + 1 - order(d)
      room%order(n + 1 - d) = axis - 1
      if (count(axis) == 0) cycle
      spare = array%extents(d) - count(axis)
      before = merge(int(array%margins(d), c_int64_t), spare / 2, array%margins_size >= 0)
      described%margins(axis) = before
      room%margins_after(axis) = spare - before
      is_settled = shows_margin(array%lower(d), int(offset(axis)) + 1, int(before))
      if (present(widths) .and. array%lower(d) == 1) is_settled = is_settled .or. before == widths(order(d))
      is_settled = array%margins_size >= 0 .or. (is_settled .or. spare == 0) .and. 2 * before == spare
      write (complaint, "(a, i0, a, i0, a, i0, a)") " has ", array%extents(d), &
        " elements in dimension ", d, ", and this rank's box has ", count(axis), " cells there"
      if (before < 0 .or. before > spare) then
        status = rejected(name // trim(complaint) // ", which do not fit")
      else if (.not. is_settled) then
        write (advice, "(a, i0, a, *(i0, :, ', '))") "Here it counts from ", array%lower(d), &
          ", and equal margins would be first=[", array%lower(:n) + (array%extents(:n) - count(n + 1 - order(:n))) / 2
        status = rejected(name // trim(complaint) // ", and its bounds do not show equal margins. " // &
          "Give lf_grid_array the subscripts of the box's first cell. " // trim(advice) // "]")
      end if
    end do
  end function

  integer(c_int) function lasting_status(array, name, job) result(status)
    type(lf_grid_array), intent(in) :: array
    character(*), intent(in) :: name
    type(c_ptr), intent(in) :: job

    status = LF_OK
    if (.not. c_associated(job)) return
    if (is_lasting(array%view, job)) return
    status = rejected(name // " is not from lf_allocate, so it may be the compiler's copy, " // &
      "which the step would outlive. Get it from lf_allocate, with symmetric=.false. if you " // &
      "like, or give lf_grid_array(lf_bytes(c_loc(a), c_sizeof(a(1, 1)), size(a)), shape(a))")
  end function

  ! As they do if one array only joins neighbouring dimensions of the other's layers.
  logical function have_layers_in_one_order(one, other, n) result(have)
    type(lf_grid_array), intent(in) :: one, other
    integer, intent(in) :: n

    have = joins(one, other) .or. joins(other, one)

  contains

    logical function joins(coarse, fine)
      type(lf_grid_array), intent(in) :: coarse, fine
      integer :: c, f

      joins = all([(any([(product(coarse%extents(n + 1:c)) == product(fine%extents(n + 1:f)), &
        f = n, fine%rank)]), c = n, coarse%rank)])
    end function
  end function

  subroutine lf_plan_transpose(from, source, to, destination, plan, stat)
    type(lf_decomposition), intent(in) :: from, to
    type(lf_grid_array), intent(in) :: source, destination
    type(lf_plan), intent(out) :: plan
    integer, intent(out), optional :: stat
    type(c_grid_array) :: sent, received
    type(stored), target :: rooms(2)
    integer(c_int) :: status

    status = to_c(source, "source", from, sent, rooms(1))
    if (status == LF_OK) status = to_c(destination, "destination", to, received, rooms(2))
    if (status == LF_OK .and. sent%layers == received%layers .and. sent%layers > 1) then
      if (.not. have_layers_in_one_order(source, destination, from%dimensions)) then
        status = rejected("source and destination differ in the shape of their layers")
      end if
    end if
    ! Where one array joins the other's layers, a rank with only that one could not tell their shape.
    if (status == LF_OK .and. source%rank == destination%rank) then
      call tag_with_layers(source, from%dimensions, sent, rooms(1))
      call tag_with_layers(destination, to%dimensions, received, rooms(2))
    end if
    if (status == LF_OK) status = lasting_status(source, "source", from%job)
    if (status == LF_OK) status = lasting_status(destination, "destination", to%job)
    if (status == LF_OK) status = c_plan_transpose(from%handle, sent, to%handle, received, plan%handle)
    call conclude("lf_plan_transpose", status, stat)
  end subroutine

  ! C knows only how many layers there are. Members compare tags, so their shape goes there.
  subroutine tag_with_layers(array, n, described, room)
    type(lf_grid_array), intent(in) :: array
    integer, intent(in) :: n
    type(c_grid_array), intent(inout) :: described
    type(stored), intent(inout), target :: room
    character(kind=c_char), pointer :: tag(:)
    integer(c_int64_t) :: hash
    integer :: d

    if (described%bytes == 0 .or. count(array%extents(n + 1:) > 1) < 2) return
    hash = 0
    do d = n + 1, array%rank
      if (array%extents(d) > 1) hash = mod(4099 * hash + array%extents(d), 16777213_c_int64_t)
    end do
    write (room%tag, "(z6.6, a)") hash, c_null_char
    if (c_associated(described%tag)) then
      call c_f_pointer(described%tag, tag, [c_strlen(described%tag)])
      write (room%tag(7:), "(*(a))") tag, c_null_char
    end if
    described%tag = c_loc(room%tag)
  end subroutine

  function name_of(index)
    integer, intent(in) :: index
    character(:), allocatable :: name_of
    character(20) :: text

    write (text, "(a, i0)") "array ", index
    name_of = trim(text)
  end function

  ! It notes only the form of the arrays. Each step names its own.
  subroutine lf_plan_halo(grid, arrays, widths, halo, widths_after, periodic, corners, stat)
    type(lf_decomposition), intent(in) :: grid
    type(lf_grid_array), intent(in) :: arrays(:)
    integer, intent(in) :: widths(:)
    type(lf_halo), intent(out) :: halo
    integer, intent(in), optional :: widths_after(:)
    logical, intent(in), optional :: periodic(:), corners
    integer, intent(out), optional :: stat
    type(c_grid_array) :: described(size(arrays))
    type(stored), target :: rooms(size(arrays))
    type(c_halo_options) :: options
    integer(c_int64_t), target :: after(MOST)
    integer(c_int64_t) :: offset(MOST), count(MOST)
    integer(c_int) :: status
    integer :: i, n

    n = grid%dimensions
    count = 0
    status = c_box(grid%handle, grid%member, offset, count)
    if (status == LF_OK) status = length_status("widths", size(widths), n)
    do i = 1, size(arrays)
      if (status /= LF_OK) exit
      if (present(widths_after)) then
        status = to_c(arrays(i), name_of(i), grid, described(i), rooms(i))
      else
        status = to_c(arrays(i), name_of(i), grid, described(i), rooms(i), widths)
      end if
      if (status == LF_OK) call tag_with_layers(arrays(i), n, described(i), rooms(i))
    end do
    if (status == LF_OK) options%widths(:n) = reversed(widths)
    if (status == LF_OK .and. present(widths_after)) then
      status = length_status("widths_after", size(widths_after), n)
      if (status == LF_OK) after(:n) = reversed(widths_after)
      options%widths_after = c_loc(after)
    end if
    if (status == LF_OK .and. present(periodic)) then
      status = length_status("periodic", size(periodic), n)
      if (status == LF_OK) options%periodic(:n) = periodic(n:1:-1)
    end if
    if (present(corners)) options%without_corners = .not. corners
    if (status == LF_OK) then
      status = c_plan_halo(grid%handle, described, size(arrays, kind=c_size_t), options, halo%handle)
    end if
    if (status == LF_OK) halo%job = grid%job
    if (status == LF_OK .and. count(1) /= 0) then
      halo%first(:n) = int(offset(n:1:-1)) + 1
      halo%forms = arrays
      do i = 1, size(arrays)
        halo%forms(i)%margins_size = n
        halo%forms(i)%margins(:n) = int(described(i)%margins(n + 1 - arrays(i)%order(:n)))
      end do
    end if
    call conclude("lf_plan_halo", status, stat)
  end subroutine

  integer(c_int) function use_arrays(halo, arrays, must_last) result(status)
    type(lf_halo), intent(in) :: halo
    type(lf_grid_array), intent(in) :: arrays(:)
    logical, intent(in) :: must_last
    type(c_place) :: places(size(arrays))
    integer :: i

    status = LF_OK
    do i = 1, size(arrays)
      places(i) = c_place(arrays(i)%view%address, arrays(i)%view%bytes)
      if (arrays(i)%view%flaw /= SOUND) then
        status = flaw_status(arrays(i)%view%flaw, name_of(i))
      else if (differs(i)) then
        status = rejected(name_of(i) // " differs in its type, shape, bounds, first or order from the " // &
          "array that the halo was made for")
      else if (must_last) then
        status = lasting_status(arrays(i), "an array", halo%job)
      end if
      if (status /= LF_OK) return
    end do
    status = c_halo_use(halo%handle, places, size(arrays, kind=c_size_t))

  contains

    logical function differs(index)
      integer, intent(in) :: index

      differs = .false.
      if (.not. allocated(halo%forms)) return
      if (index <= size(halo%forms)) differs = .not. is_stored_like(arrays(index), halo%forms(index), halo%first)
    end function
  end function

  ! A step need not repeat `first` and `order`, but all that it does say must fit. Of bytes without
  ! a shape only the size is known, which C compares.
  logical function is_stored_like(array, form, box_first)
    type(lf_grid_array), intent(in) :: array, form
    integer, intent(in) :: box_first(MOST)
    character(kind=c_char), pointer :: tag(:), other(:)
    integer :: n

    n = form%margins_size
    is_stored_like = array%rank < 0
    if (is_stored_like .or. array%rank /= form%rank .or. any(array%extents /= form%extents)) return
    if (array%order_size >= 0 .and. any(array%order /= form%order)) return
    if (array%margins_size >= 0) then
      if (array%margins_size /= n .or. any(array%margins /= form%margins)) return
    else if (.not. all(array%lower(:n) == 1 .or. array%lower(:n) == form%lower(:n) .or. &
      shows_margin(array%lower(:n), box_first(form%order(:n)), form%margins(:n)))) then
      return
    end if
    is_stored_like = array%view%is_vouched_for .or. form%view%is_vouched_for
    if (is_stored_like) return
    call c_f_pointer(array%view%tag, tag, [c_strlen(array%view%tag)])
    call c_f_pointer(form%view%tag, other, [c_strlen(form%view%tag)])
    if (size(tag) == size(other)) is_stored_like = all(tag == other)
  end function

  ! Without TARGET, gfortran may assume that a call changes nothing that its argument points to.
  subroutine run_list(halo, arrays, stat)
    type(lf_halo), intent(in) :: halo
    type(lf_grid_array), intent(in), target :: arrays(:)
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = use_arrays(halo, arrays, .false.)
    if (status == LF_OK) status = c_halo_run(halo%handle)
    call conclude("lf_halo_run", status, stat)
  end subroutine

  subroutine lf_halo_release(halo, arrays, stat)
    type(lf_halo), intent(in) :: halo
    type(lf_grid_array), intent(in), target :: arrays(:)
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = use_arrays(halo, arrays, .true.)
    if (status == LF_OK) status = c_halo_release(halo%handle)
    call conclude("lf_halo_release", status, stat)
  end subroutine

  subroutine lf_halo_start(halo, arrays, stat)
    type(lf_halo), intent(in) :: halo
    type(lf_grid_array), intent(in), target :: arrays(:)
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = use_arrays(halo, arrays, .true.)
    if (status == LF_OK) status = c_halo_start(halo%handle)
    call conclude("lf_halo_start", status, stat)
  end subroutine

  subroutine lf_halo_test(halo, done, stat)
    type(lf_halo), intent(in) :: halo
    logical, intent(out) :: done
    integer, intent(out), optional :: stat
    logical(c_bool) :: answer

    call conclude("lf_halo_test", c_halo_test(halo%handle, answer), stat)
    done = answer
  end subroutine

  subroutine lf_halo_wait(halo, stat)
    type(lf_halo), intent(in) :: halo
    integer, intent(out), optional :: stat

    call conclude("lf_halo_wait", c_halo_wait(halo%handle), stat)
  end subroutine

  subroutine lf_halo_free(halo, stat)
    type(lf_halo), intent(inout) :: halo
    integer, intent(out), optional :: stat

    call conclude("lf_halo_free", c_halo_free(halo%handle), stat)
    halo = lf_halo()
  end subroutine
end module
