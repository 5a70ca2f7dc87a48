! The part of the array calls that is the same for every element type.
module landfall_exchange
  use landfall_c_api
  use landfall_status
  use landfall_job
  implicit none
  private
  public :: lf_layout, memory, exchange, reserve, copy_status, size_status

  ! Where each member's block lies, in elements. Offsets count from 0, as in MPI.
  type :: lf_layout
    private
    integer(c_int64_t), allocatable :: counts(:), offsets(:)
  end type

  interface lf_layout
    module procedure layout_32, layout_64
  end interface

  ! An array without its type.
  type :: memory
    type(c_ptr) :: address
    integer(c_size_t) :: bytes, element_bytes
    type(c_ptr) :: tag
    logical :: contiguous
    ! It has an assumed size, or it is empty: gfortran describes some empty arrays in the same way.
    ! It counts as empty where another argument would show that to be wrong.
    logical :: unsized
  end type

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

  ! Runs a collective, or plans it if `plan` is present.
  integer(c_int) function exchange(team, pattern, send, receive, root, from, into, plan) &
    result(status)
    type(lf_team), intent(in) :: team
    integer(c_int), intent(in) :: pattern
    type(memory), intent(in) :: send, receive
    integer, intent(in), optional :: root
    type(lf_layout), intent(in), optional, target :: from, into
    type(lf_plan), intent(out), optional :: plan
    type(c_exchange) :: description
    logical :: uses_layouts

    description = c_exchange(pattern, 0, send%address, send%bytes, receive%address, &
      receive%bytes, c_layout(), c_layout(), send%element_bytes, send%tag)
    if (present(root)) description%root = root
    uses_layouts = c_associated(team%handle)
    if (present(root)) uses_layouts = uses_layouts .and. root == lf_rank(team)

    status = size_status(send%unsized .and. receive%unsized &
      .and. .not. (present(from) .or. present(into)))
    if (.not. send%contiguous) status = rejected("send is not contiguous")
    if (.not. receive%contiguous) status = rejected("receive is not contiguous")
    if (uses_layouts .and. present(from)) call describe(from, "from", description%send_layout)
    if (uses_layouts .and. present(into)) call describe(into, "into", description%receive_layout)
    if (status /= LF_OK) return

    if (present(plan)) then
      status = c_plan_exchange(team%handle, description, plan%handle)
    else
      status = c_run(team%handle, description)
    end if

  contains

    subroutine describe(layout, name, pointers)
      type(lf_layout), intent(in), target :: layout
      character(*), intent(in) :: name
      type(c_layout), intent(out) :: pointers

      if (allocated(layout%counts)) pointers%counts = entries(layout%counts, name // "'s counts")
      if (allocated(layout%offsets)) then
        pointers%offsets = entries(layout%offsets, name // "'s offsets")
      end if
    end subroutine

    type(c_ptr) function entries(values, name)
      integer(c_int64_t), intent(in), target :: values(:)
      character(*), intent(in) :: name

      entries = c_null_ptr
      if (size(values) /= lf_size(team)) then
        status = rejected(name // " need one entry for each member of the team")
      else if (any(values < 0)) then
        status = rejected(name // " have a negative entry")
      else
        entries = c_loc(values)
      end if
    end function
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
    if (.not. destination%contiguous) status = rejected("destination is not contiguous")
    if (.not. source%contiguous) status = rejected("source is not contiguous")
  end function

  integer(c_int) function size_status(unknown) result(status)
    logical, intent(in) :: unknown

    status = LF_OK
    if (unknown) status = rejected("an array has an assumed size: pass a section such as a(1:n)")
  end function
end module
