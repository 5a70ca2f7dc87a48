! Checkpoints in LANDFALL_CHECKPOINT_DIR.
module landfall2_checkpoint_disk
  use landfall2_c_api
  use landfall2_status
  use landfall2_job
  implicit none
  private
  public :: lf_step_on_disk, lf_wait_for_disk, lf_mark_unfinished, lf_should_stop

  interface lf_step_on_disk
    module procedure step_on_disk_64, step_on_disk_32
  end interface

  interface
    integer(c_int) function c_step_on_disk(job, step, found) bind(c, name="lf_step_on_disk")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), intent(inout) :: step
      logical(c_bool), intent(inout) :: found
    end function

    integer(c_int) function c_wait_for_disk(job, on_disk) bind(c, name="lf_wait_for_disk")
      import
      type(c_ptr), value :: job
      logical(c_bool), intent(inout) :: on_disk
    end function

    integer(c_int) function c_mark_unfinished(job) bind(c, name="lf_mark_unfinished")
      import
      type(c_ptr), value :: job
    end function

    integer(c_int) function c_should_stop(job, stops, reserve) bind(c, name="lf_should_stop")
      import
      type(c_ptr), value :: job
      logical(c_bool), intent(inout) :: stops
      real(c_double), value :: reserve
    end function
  end interface

contains

  ! Leaves `step` as it is if no checkpoint is on disk.
  subroutine step_on_disk_64(job, step, found, stat)
    type(lf_job), intent(in) :: job
    integer(c_int64_t), intent(inout) :: step
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    logical(c_bool) :: is_there

    is_there = .false.
    status = c_step_on_disk(job%handle, step, is_there)
    if (present(found)) found = is_there
    call conclude("lf_step_on_disk", status, stat)
  end subroutine

  subroutine step_on_disk_32(job, step, found, stat)
    type(lf_job), intent(in) :: job
    integer(c_int32_t), intent(inout) :: step
    logical, intent(out), optional :: found
    integer, intent(out), optional :: stat
    integer(c_int64_t) :: wide

    wide = step
    call step_on_disk_64(job, wide, found, stat)
    step = int(wide, c_int32_t)
  end subroutine

  subroutine lf_wait_for_disk(job, on_disk, stat)
    type(lf_job), intent(in) :: job
    logical, intent(out) :: on_disk
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    logical(c_bool) :: is_there

    is_there = .false.
    status = c_wait_for_disk(job%handle, is_there)
    on_disk = is_there
    call conclude("lf_wait_for_disk", status, stat)
  end subroutine

  subroutine lf_mark_unfinished(job, stat)
    type(lf_job), intent(in) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_mark_unfinished", c_mark_unfinished(job%handle), stat)
  end subroutine

  subroutine lf_should_stop(job, stops, reserve_seconds, stat)
    type(lf_job), intent(in) :: job
    logical, intent(out) :: stops
    integer, intent(in), optional :: reserve_seconds
    integer, intent(out), optional :: stat
    integer(c_int) :: status
    logical(c_bool) :: is_due
    real(c_double) :: reserve

    is_due = .false.
    reserve = 60
    if (present(reserve_seconds)) reserve = real(reserve_seconds, c_double)
    status = c_should_stop(job%handle, is_due, reserve)
    stops = is_due
    call conclude("lf_should_stop", status, stat)
  end subroutine
end module
