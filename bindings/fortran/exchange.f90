! The part of the array calls that is the same for every element type.
module landfall2_exchange
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  use landfall2_memory
  implicit none
  private
  public :: lf_layout, exchange, allreduce, reserve, copy_status, end_start

  ! Where each member's block lies, in elements. Offsets count from 0, as in MPI.
  type :: lf_layout
    private
    integer(c_int64_t), allocatable :: counts(:), offsets(:)
    integer :: dimensions = 0  ! Of its boxes, if it has any.
  end type

  interface lf_layout
    module procedure layout_32, layout_64, boxes_32, boxes_64
  end interface

contains

  type(lf_layout) function layout_32(counts, offsets) result(layout)
    integer(c_int32_t), intent(in) :: counts(:)
    integer(c_int32_t), intent(in), optional :: offsets(:)

    allocate (layout%counts, source=int(counts, c_int64_t))
    if (present(offsets)) allocate (layout%offsets, source=int(offsets, c_int64_t))
  end function

  type(lf_layout) function layout_64(counts, offsets) result(layout)
    integer(c_int64_t), intent(in) :: counts(:)
    integer(c_int64_t), intent(in), optional :: offsets(:)

    allocate (layout%counts, source=counts)
    if (present(offsets)) allocate (layout%offsets, source=offsets)
  end function

  ! counts(:, m) and offsets(:, m) have an entry for each dimension of member m - 1's box.
  type(lf_layout) function boxes_64(counts, offsets) result(layout)
    integer(c_int64_t), intent(in) :: counts(:, :), offsets(:, :)

    layout = layout_64([counts(size(counts, 1):1:-1, :)], [offsets(size(offsets, 1):1:-1, :)])
    layout%dimensions = size(counts, 1)
  end function

  type(lf_layout) function boxes_32(counts, offsets) result(layout)
    integer(c_int32_t), intent(in) :: counts(:, :), offsets(:, :)

    layout = boxes_64(int(counts, c_int64_t), int(offsets, c_int64_t))
  end function

  type(c_shape) function shape_of(place)
    type(geometry), intent(in), target :: place

    shape_of = c_shape(place%dimensions, c_loc(place%extents), c_loc(place%byte_strides))
  end function

  ! Runs a collective, or plans it if `plan` is present.
  integer(c_int) function exchange(team, pattern, send, receive, root, from, into, plan) &
    result(status)
    type(lf_team), intent(in) :: team
    integer(c_int), intent(in) :: pattern
    type(memory), intent(in), target :: send, receive
    integer, intent(in), optional :: root
    type(lf_layout), intent(in), optional, target :: from, into
    type(lf_plan), intent(out), optional :: plan
    type(c_exchange) :: description
    logical :: uses_layouts

    description = c_exchange(pattern, 0, send%place%lowest, send%place%bytes, &
      receive%place%lowest, receive%place%bytes, c_layout(), c_layout(), send%element_bytes, &
      send%tag, c_shape(), c_shape())
    if (.not. send%contiguous) description%send_array = shape_of(send%place)
    if (.not. receive%contiguous) description%receive_array = shape_of(receive%place)
    if (present(root)) description%root = root
    uses_layouts = c_associated(team%handle)
    if (present(root)) uses_layouts = uses_layouts .and. root == lf_rank(team)

    status = size_status(send%unsized .and. receive%unsized &
      .and. .not. (present(from) .or. present(into)))
    if (present(plan) .and. c_associated(team%handle)) then
      call require_lasting(receive, "receive")
      call require_lasting(send, "send")
    end if
    if (receive%flaw /= SOUND) status = flaw_status(receive%flaw, "receive")
    if (send%flaw /= SOUND) status = flaw_status(send%flaw, merge("data", "send", pattern == BROADCAST))
    if (uses_layouts .and. present(from)) then
      call describe(from, "from", send%place, description%send_layout, description%send_array)
    end if
    if (uses_layouts .and. present(into)) then
      call describe(into, "into", receive%place, description%receive_layout, &
        description%receive_array)
    end if
    if (status /= LF_OK) return

    if (present(plan)) then
      status = c_plan_exchange(team%handle, description, plan%handle)
    else
      status = c_run(team%handle, description)
    end if

  contains

    subroutine require_lasting(array, name)
      type(memory), intent(in) :: array
      character(*), intent(in) :: name

      if (is_lasting(array, c_team_job(team%handle))) return
      status = rejected(name // " is not from lf_allocate, so it may be the compiler's copy, " // &
        "which a plan would outlive. Get it from lf_allocate, with symmetric=.false. if you " // &
        "like, or give both arrays as lf_bytes(c_loc(a), c_sizeof(a(1)), size(a))")
    end subroutine

    subroutine describe(layout, name, place, pointers, array)
      type(lf_layout), intent(in), target :: layout
      character(*), intent(in) :: name
      type(geometry), intent(in), target :: place
      type(c_layout), intent(out) :: pointers
      type(c_shape), intent(inout) :: array
      integer :: each

      each = max(layout%dimensions, 1)
      if (allocated(layout%counts)) then
        pointers%counts = entries(layout%counts, each, name // "'s counts")
      end if
      if (allocated(layout%offsets)) then
        pointers%offsets = entries(layout%offsets, each, name // "'s offsets")
      end if
      if (layout%dimensions == 0) return
      if (layout%dimensions /= place%dimensions) then
        status = rejected(name // "'s boxes need one entry for each dimension of the array")
      end if
      array = shape_of(place)
      array%boxes = .true.
    end subroutine

    type(c_ptr) function entries(values, each, name)
      integer(c_int64_t), intent(in), target :: values(:)
      integer, intent(in) :: each
      character(*), intent(in) :: name

      entries = c_null_ptr
      if (size(values) /= each * lf_size(team)) then
        status = rejected(name // " need one entry for each member of the team")
      else if (any(values < 0)) then
        status = rejected(name // " have a negative entry")
      else
        entries = c_loc(values)
      end if
    end function
  end function

  ! Each element is `parts` values of the type `scalar`.
  integer(c_int) function allreduce(team, values, parts, scalar, reduction) result(status)
    type(lf_team), intent(in) :: team
    type(memory), intent(in) :: values
    integer, intent(in) :: parts, scalar, reduction
    type(geometry), target :: place

    status = size_status(values%unsized)
    if (values%flaw /= SOUND) status = flaw_status(values%flaw, "values")
    if (parts > 1 .and. reduction /= LF_SUM) then
      status = rejected("reduction must be LF_SUM for complex values")
    end if
    if (status /= LF_OK) return
    place = values%place
    place%dimensions = place%dimensions + 1
    place%extents(place%dimensions) = parts
    place%byte_strides(place%dimensions) = values%element_bytes / parts
    status = c_allreduce(team%handle, place%lowest, place%bytes, shape_of(place), scalar, reduction)
  end function

  ! Allocates the memory for an array of the given rank.
  integer(c_int) function reserve(job, rank, extents, element_bytes, symmetric, address) &
    result(status)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: rank
    integer(c_int64_t), intent(in) :: extents(:)
    integer(c_size_t), intent(in) :: element_bytes
    logical, intent(in), optional :: symmetric
    type(c_ptr), intent(out) :: address
    type(lf_error) :: error
    logical :: is_private

    address = c_null_ptr
    if (size(extents) /= rank) then
      status = rejected("extents needs one entry for each dimension of the array")
    else if (any(extents < 0)) then
      status = rejected("extents has a negative entry")
    else if (product(real(extents, c_double)) >= 2.0_c_double**62) then
      status = rejected("the product of extents overflows 64 bits")
    else
      is_private = .false.
      if (present(symmetric)) is_private = .not. symmetric
      if (is_private) then
        address = c_allocate_private(job%handle, product(extents), element_bytes)
      else
        address = c_allocate(job%handle, product(extents), element_bytes)
      end if
      status = LF_OK
      if (c_associated(address)) return
      error = lf_last_error()
      status = error%status
    end if
  end function

  ! Whether a one-sided call can copy between the two.
  integer(c_int) function copy_status(destination, source) result(status)
    type(memory), intent(in) :: destination, source

    status = size_status(destination%unsized .and. source%unsized)
    if (destination%bytes /= source%bytes) then
      status = rejected("destination and source have different sizes")
    end if
    if (.not. destination%contiguous) status = flaw_status(STRIDED, "destination")
    if (.not. source%contiguous) status = flaw_status(STRIDED, "source")
    if (destination%flaw /= SOUND) status = flaw_status(destination%flaw, "destination")
    if (source%flaw /= SOUND) status = flaw_status(source%flaw, "source")
  end function

  ! Ends a call that has tried to start a transfer. One on memory that may be the compiler's copy is
  ! done before the call returns.
  subroutine end_start(name, job, local, status, started, transfer, stat)
    character(*), intent(in) :: name
    type(lf_job), intent(in) :: job
    type(memory), intent(in) :: local
    integer(c_int), value :: status
    type(lf_transfer), intent(in) :: started
    type(lf_transfer), intent(out), optional :: transfer
    integer, intent(out), optional :: stat

    if (status == LF_OK .and. started%handle /= 0) then
      if (.not. is_lasting(local, job%handle)) status = c_transfer_wait(job%handle, started%handle)
    end if
    if (present(transfer)) transfer = started
    call conclude(name, status, stat)
  end subroutine

  integer(c_int) function size_status(unknown) result(status)
    logical, intent(in) :: unknown

    status = LF_OK
    if (unknown) status = rejected("an array has an assumed size: pass a section such as a(1:n)")
  end function
end module
