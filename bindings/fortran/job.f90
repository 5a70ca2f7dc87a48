! The calls on jobs, teams and plans that take no array.
module landfall2_job
  use landfall2_c_api
  use landfall2_status
  implicit none
  private
  public :: lf_job, lf_join, lf_leave, lf_abort, lf_check, lf_get_counters, lf_get_last_step
  public :: lf_rank, lf_size, lf_node, lf_nodes, lf_node_of, lf_while_waiting, lf_set_name
  public :: lf_team, lf_world, lf_world_rank, lf_team_split, lf_team_subset, lf_team_free, lf_barrier
  public :: lf_plan, lf_plan_release, lf_plan_ready, lf_plan_start, lf_plan_test, lf_plan_wait
  public :: lf_plan_free
  public :: lf_fence, lf_fence_all, lf_flush, lf_flush_all, lf_transfer_test, lf_transfer_wait

  type, bind(c) :: lf_job
    type(c_ptr) :: handle = c_null_ptr  ! The C API's lf_job*.
  end type

  type, bind(c) :: lf_team
    type(c_ptr) :: handle = c_null_ptr
  end type

  type, bind(c) :: lf_plan
    type(c_ptr) :: handle = c_null_ptr
  end type

  interface lf_rank
    module procedure job_rank, team_rank
  end interface

  interface lf_size
    module procedure job_size, team_size
  end interface

contains

  subroutine lf_join(job, stat)
    type(lf_job), intent(out) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_join", c_join(job%handle), stat)
  end subroutine

  subroutine lf_leave(job, stat)
    type(lf_job), intent(inout) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_leave", c_leave(job%handle), stat)
    job%handle = c_null_ptr
  end subroutine

  subroutine lf_set_name(job, name, stat)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: name
    integer, intent(out), optional :: stat

    call conclude("lf_set_name", c_set_name(job%handle, trim(name) // c_null_char), stat)
  end subroutine

  subroutine lf_abort(job, reason)
    type(lf_job), intent(in) :: job
    character(*), intent(in) :: reason

    call c_abort(job%handle, trim(reason) // c_null_char)
  end subroutine

  subroutine lf_check(job, stat)
    type(lf_job), intent(in) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_check", c_check(job%handle), stat)
  end subroutine

  ! A waiting call runs `hook` every few milliseconds. Without one, that ends.
  subroutine lf_while_waiting(job, hook, stat)
    type(lf_job), intent(in) :: job
    interface
      subroutine hook()
      end subroutine
    end interface
    optional :: hook
    integer, intent(out), optional :: stat
    type(c_funptr) :: address

    address = c_null_funptr
    if (present(hook)) address = c_funloc(hook)
    call conclude("lf_while_waiting", c_while_waiting(job%handle, address, c_null_ptr), stat)
  end subroutine

  pure integer function job_rank(job)
    type(lf_job), intent(in) :: job

    job_rank = c_rank(job%handle)
  end function

  pure integer function job_size(job)
    type(lf_job), intent(in) :: job

    job_size = c_size(job%handle)
  end function

  pure integer function lf_node(job)
    type(lf_job), intent(in) :: job

    lf_node = c_node(job%handle)
  end function

  pure integer function lf_nodes(job)
    type(lf_job), intent(in) :: job

    lf_nodes = c_nodes(job%handle)
  end function

  integer function lf_node_of(job, rank)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: rank

    lf_node_of = c_node_of(job%handle, rank)
  end function

  type(lf_team) function lf_world(job)
    type(lf_job), intent(in) :: job

    lf_world%handle = c_world(job%handle)
  end function

  pure integer function team_rank(team)
    type(lf_team), intent(in) :: team

    team_rank = c_team_rank(team%handle)
  end function

  pure integer function team_size(team)
    type(lf_team), intent(in) :: team

    team_size = c_team_size(team%handle)
  end function

  integer function lf_world_rank(team, member)
    type(lf_team), intent(in) :: team
    integer, intent(in) :: member

    lf_world_rank = c_team_world_rank(team%handle, member)
  end function

  ! A rank that gives a negative colour gets a part in which its lf_rank is -1.
  subroutine lf_team_split(team, colour, key, part, stat)
    type(lf_team), intent(in) :: team
    integer, intent(in) :: colour, key
    type(lf_team), intent(out) :: part
    integer, intent(out), optional :: stat

    call conclude("lf_team_split", c_team_split(team%handle, colour, key, part%handle), stat)
  end subroutine

  subroutine lf_team_subset(team, members, tag, part, stat)
    type(lf_team), intent(in) :: team
    integer, intent(in) :: members(:), tag
    type(lf_team), intent(out) :: part
    integer, intent(out), optional :: stat

    call conclude("lf_team_subset", c_team_subset(team%handle, members, &
      size(members, kind=c_size_t), int(tag, c_int64_t), part%handle), stat)
  end subroutine

  subroutine lf_team_free(team, stat)
    type(lf_team), intent(inout) :: team
    integer, intent(out), optional :: stat
    integer(c_int) :: status

    status = c_team_free(team%handle)
    if (status == LF_OK) team%handle = c_null_ptr
    call conclude("lf_team_free", status, stat)
  end subroutine

  subroutine lf_barrier(team, stat)
    type(lf_team), intent(in) :: team
    integer, intent(out), optional :: stat

    call conclude("lf_barrier", c_barrier(team%handle), stat)
  end subroutine

  subroutine lf_plan_release(plan, stat)
    type(lf_plan), intent(in) :: plan
    integer, intent(out), optional :: stat

    call conclude("lf_plan_release", c_plan_release(plan%handle), stat)
  end subroutine

  subroutine lf_plan_ready(plan, done, all, stat)
    type(lf_plan), intent(in) :: plan
    integer, intent(in) :: done, all
    integer, intent(out), optional :: stat

    call conclude("lf_plan_ready", c_plan_ready(plan%handle, done, all), stat)
  end subroutine

  subroutine lf_plan_start(plan, stat)
    type(lf_plan), intent(in) :: plan
    integer, intent(out), optional :: stat

    call conclude("lf_plan_start", c_plan_start(plan%handle), stat)
  end subroutine

  subroutine lf_plan_wait(plan, stat)
    type(lf_plan), intent(in) :: plan
    integer, intent(out), optional :: stat

    call conclude("lf_plan_wait", c_plan_wait(plan%handle), stat)
  end subroutine

  subroutine lf_plan_test(plan, done, stat)
    type(lf_plan), intent(in) :: plan
    logical, intent(out) :: done
    integer, intent(out), optional :: stat
    logical(c_bool) :: answer

    call conclude("lf_plan_test", c_plan_test(plan%handle, answer), stat)
    done = answer
  end subroutine

  subroutine lf_plan_free(plan, stat)
    type(lf_plan), intent(inout) :: plan
    integer, intent(out), optional :: stat

    call conclude("lf_plan_free", c_plan_free(plan%handle), stat)
    plan%handle = c_null_ptr
  end subroutine

  subroutine lf_transfer_test(job, transfer, done, stat)
    type(lf_job), intent(in) :: job
    type(lf_transfer), intent(in) :: transfer
    logical, intent(out) :: done
    integer, intent(out), optional :: stat
    logical(c_bool) :: answer

    call conclude("lf_transfer_test", c_transfer_test(job%handle, transfer%handle, answer), stat)
    done = answer
  end subroutine

  subroutine lf_transfer_wait(job, transfer, stat)
    type(lf_job), intent(in) :: job
    type(lf_transfer), intent(in) :: transfer
    integer, intent(out), optional :: stat

    call conclude("lf_transfer_wait", c_transfer_wait(job%handle, transfer%handle), stat)
  end subroutine

  subroutine lf_fence(job, target, stat)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: target
    integer, intent(out), optional :: stat

    call conclude("lf_fence", c_fence(job%handle, target), stat)
  end subroutine

  subroutine lf_fence_all(job, stat)
    type(lf_job), intent(in) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_fence_all", c_fence_all(job%handle), stat)
  end subroutine

  subroutine lf_flush(job, target, stat)
    type(lf_job), intent(in) :: job
    integer, intent(in) :: target
    integer, intent(out), optional :: stat

    call conclude("lf_flush", c_flush(job%handle, target), stat)
  end subroutine

  subroutine lf_flush_all(job, stat)
    type(lf_job), intent(in) :: job
    integer, intent(out), optional :: stat

    call conclude("lf_flush_all", c_flush_all(job%handle), stat)
  end subroutine

  subroutine lf_get_counters(job, counters, stat)
    type(lf_job), intent(in) :: job
    type(lf_counters), intent(out) :: counters
    integer, intent(out), optional :: stat

    call conclude("lf_get_counters", c_get_counters(job%handle, counters), stat)
  end subroutine

  subroutine lf_get_last_step(job, report, stat)
    type(lf_job), intent(in) :: job
    type(lf_step_report), intent(out) :: report
    integer, intent(out), optional :: stat

    call conclude("lf_get_last_step", c_get_last_step(job%handle, report), stat)
  end subroutine
end module
