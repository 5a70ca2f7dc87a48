! The functions of landfall.h. Each has an interface of its own, because gfortran 12 can lose the
! VALUE attribute of a procedure that is declared through an abstract interface.
module landfall2_c_api
  use landfall2_c_types
  implicit none

  interface
    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function

    type(c_ptr) function c_last_error() bind(c, name="lf_last_error")
      import
    end function

    pure integer(c_int) function c_is_agreed(error) bind(c, name="lf_is_agreed")
      import
      type(c_error), intent(in) :: error
    end function

    integer(c_int) function c_fail(status, message) bind(c, name="lf_fail")
      import
      integer(c_int), value :: status
      character(kind=c_char), intent(in) :: message(*)
    end function

    integer(c_int) function c_join(job) bind(c, name="lf_join")
      import
      type(c_ptr), intent(out) :: job
    end function

    integer(c_int) function c_join_with(bootstrap, job) bind(c, name="lf_join_with")
      import
      type(c_bootstrap), intent(in) :: bootstrap
      type(c_ptr), intent(out) :: job
    end function

    integer(c_int) function c_set_name(job, name) bind(c, name="lf_set_name")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: name(*)
    end function

    subroutine c_abort(job, reason) bind(c, name="lf_abort")
      import
      type(c_ptr), value :: job
      character(kind=c_char), intent(in) :: reason(*)
    end subroutine

    type(c_ptr) function c_world(job) bind(c, name="lf_world")
      import
      type(c_ptr), value :: job
    end function

    integer(c_int) function c_team_split(team, colour, key, part) bind(c, name="lf_team_split")
      import
      type(c_ptr), value :: team
      integer(c_int), value :: colour, key
      type(c_ptr), intent(out) :: part
    end function

    integer(c_int) function c_team_subset(team, members, count, tag, part) &
      bind(c, name="lf_team_subset")
      import
      type(c_ptr), value :: team
      integer(c_int), intent(in) :: members(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: tag
      type(c_ptr), intent(out) :: part
    end function

    integer(c_int) function c_run(team, exchange) bind(c, name="lf_run")
      import
      type(c_ptr), value :: team
      type(c_exchange), intent(in) :: exchange
    end function

    integer(c_int) function c_plan_exchange(team, exchange, plan) bind(c, name="lf_plan_exchange")
      import
      type(c_ptr), value :: team
      type(c_exchange), intent(in) :: exchange
      type(c_ptr), intent(out) :: plan
    end function

    integer(c_int) function c_plan_test(plan, done) bind(c, name="lf_plan_test")
      import
      type(c_ptr), value :: plan
      logical(c_bool), intent(out) :: done
    end function

    integer(c_int) function c_allreduce(team, values, bytes, array, scalar, reduction) &
      bind(c, name="lf_allreduce_array")
      import
      type(c_ptr), value :: team, values
      integer(c_size_t), value :: bytes
      type(c_shape), value :: array
      integer(c_int), value :: scalar, reduction
    end function

    integer(c_int) function c_put_signal(job, destination, source, bytes, signal, value, how, &
      target) bind(c, name="lf_put_signal")
      import
      type(c_ptr), value :: job, destination, source, signal
      integer(c_size_t), value :: bytes
      integer(c_int64_t), value :: value
      integer(c_int), value :: how, target
    end function

    integer(c_int) function c_get_counters(job, counters) bind(c, name="lf_get_counters")
      import
      type(c_ptr), value :: job
      type(lf_counters), intent(out) :: counters
    end function

    integer(c_int) function c_get_last_step(job, report) bind(c, name="lf_get_last_step")
      import
      type(c_ptr), value :: job
      type(lf_step_report), intent(out) :: report
    end function

    integer(c_int) function c_leave(handle) bind(c, name="lf_leave")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_check(handle) bind(c, name="lf_check")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_while_waiting(job, hook, context) bind(c, name="lf_while_waiting")
      import
      type(c_ptr), value :: job, context
      type(c_funptr), value :: hook
    end function

    integer(c_int) function c_team_free(handle) bind(c, name="lf_team_free")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_barrier(handle) bind(c, name="lf_barrier")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_plan_release(handle) bind(c, name="lf_plan_release")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_plan_ready(handle, done, all) bind(c, name="lf_plan_ready")
      import
      type(c_ptr), value :: handle
      integer(c_int), value :: done, all
    end function

    integer(c_int) function c_plan_start(handle) bind(c, name="lf_plan_start")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_plan_wait(handle) bind(c, name="lf_plan_wait")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_plan_free(handle) bind(c, name="lf_plan_free")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_fence_all(handle) bind(c, name="lf_fence_all")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_flush_all(handle) bind(c, name="lf_flush_all")
      import
      type(c_ptr), value :: handle
    end function

    pure integer(c_int) function c_rank(handle) bind(c, name="lf_rank")
      import
      type(c_ptr), value :: handle
    end function

    pure integer(c_int) function c_size(handle) bind(c, name="lf_size")
      import
      type(c_ptr), value :: handle
    end function

    pure integer(c_int) function c_node(handle) bind(c, name="lf_node")
      import
      type(c_ptr), value :: handle
    end function

    pure integer(c_int) function c_nodes(handle) bind(c, name="lf_nodes")
      import
      type(c_ptr), value :: handle
    end function

    pure integer(c_int) function c_team_rank(handle) bind(c, name="lf_team_rank")
      import
      type(c_ptr), value :: handle
    end function

    pure integer(c_int) function c_team_size(handle) bind(c, name="lf_team_size")
      import
      type(c_ptr), value :: handle
    end function

    integer(c_int) function c_node_of(handle, rank) bind(c, name="lf_node_of")
      import
      type(c_ptr), value :: handle
      integer(c_int), value :: rank
    end function

    integer(c_int) function c_team_world_rank(handle, rank) bind(c, name="lf_team_world_rank")
      import
      type(c_ptr), value :: handle
      integer(c_int), value :: rank
    end function

    integer(c_int) function c_fence(handle, rank) bind(c, name="lf_fence")
      import
      type(c_ptr), value :: handle
      integer(c_int), value :: rank
    end function

    integer(c_int) function c_flush(handle, rank) bind(c, name="lf_flush")
      import
      type(c_ptr), value :: handle
      integer(c_int), value :: rank
    end function

    integer(c_int) function c_free(handle, address) bind(c, name="lf_free")
      import
      type(c_ptr), value :: handle, address
    end function

    type(c_ptr) function c_team_job(team) bind(c, name="lf_team_job")
      import
      type(c_ptr), value :: team
    end function

    logical(c_bool) function c_is_allocated(job, address, bytes) bind(c, name="lf_is_allocated")
      import
      type(c_ptr), value :: job, address
      integer(c_size_t), value :: bytes
    end function

    type(c_ptr) function c_allocate(job, count, element_bytes) bind(c, name="lf_allocate")
      import
      type(c_ptr), value :: job
      integer(c_size_t), value :: count, element_bytes
    end function

    type(c_ptr) function c_allocate_private(job, count, element_bytes) &
      bind(c, name="lf_allocate_private")
      import
      type(c_ptr), value :: job
      integer(c_size_t), value :: count, element_bytes
    end function

    integer(c_int) function c_put(job, destination, source, bytes, target) bind(c, name="lf_put")
      import
      type(c_ptr), value :: job, destination, source
      integer(c_size_t), value :: bytes
      integer(c_int), value :: target
    end function

    integer(c_int) function c_get(job, destination, source, bytes, target) bind(c, name="lf_get")
      import
      type(c_ptr), value :: job, destination, source
      integer(c_size_t), value :: bytes
      integer(c_int), value :: target
    end function

    integer(c_int) function c_start_put(job, destination, source, bytes, target, transfer) &
      bind(c, name="lf_start_put")
      import
      type(c_ptr), value :: job, destination, source
      integer(c_size_t), value :: bytes
      integer(c_int), value :: target
      type(lf_transfer), intent(out), optional :: transfer
    end function

    integer(c_int) function c_start_get(job, destination, source, bytes, target, transfer) &
      bind(c, name="lf_start_get")
      import
      type(c_ptr), value :: job, destination, source
      integer(c_size_t), value :: bytes
      integer(c_int), value :: target
      type(lf_transfer), intent(out), optional :: transfer
    end function

    integer(c_int) function c_start_put_signal(job, destination, source, bytes, signal, value, &
      how, target, transfer) bind(c, name="lf_start_put_signal")
      import
      type(c_ptr), value :: job, destination, source, signal
      integer(c_size_t), value :: bytes
      integer(c_int64_t), value :: value
      integer(c_int), value :: how, target
      type(lf_transfer), intent(out), optional :: transfer
    end function

    integer(c_int) function c_transfer_test(job, transfer, done) bind(c, name="lf_transfer_test")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), value :: transfer
      logical(c_bool), intent(out) :: done
    end function

    integer(c_int) function c_transfer_wait(job, transfer) bind(c, name="lf_transfer_wait")
      import
      type(c_ptr), value :: job
      integer(c_int64_t), value :: transfer
    end function
  end interface
end module
