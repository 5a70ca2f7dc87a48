! Gives ARRAY, of n elements, to every call, with OTHER on the call's other side.
block
  complex(real64) :: before(n + ranks * n), after(n + ranks * n)
  type(lf_layout) :: pairs, wholes
  type(lf_plan) :: plan
  type(lf_transfer) :: transfer
  character(9) :: family
  integer :: number, stat, next, step

  pairs = lf_layout(0 * peers + 2, n - 2 - 2 * peers)
  wholes = lf_layout(0 * peers + n)
  form = form + 1
  next = mod(me + 1, ranks)
  do number = 1, calls
    ! gfortran 12 would let a bare RESHAPE write through a pointer to a component as if dense.
    ARRAY = reshape(VALUES(numbered(0, n)), shape(ARRAY)) + 1
    OTHER = VALUES(numbered(100, ranks * n))
    before(:n) = [ARRAY]
    before(n + 1:) = OTHER
    family = "other"
    if (number == 19) family = "broadcast"
    if (number > 23) family = "start"
    if (number > 26) family = "plan"
    if (number > 33) family = "save"
    call lf_barrier(world)
    select case (number)
      case (1); call lf_alltoall(world, ARRAY, OTHER(:n), stat)
      case (2); call lf_alltoall(world, OTHER(:n), ARRAY, stat)
      case (3); call lf_alltoall(world, ARRAY, ARRAY, stat)
      case (4); call lf_alltoallv(world, ARRAY, pairs, OTHER(:n), pairs, stat)
      case (5); call lf_alltoallv(world, OTHER(:n), pairs, ARRAY, pairs, stat)
      case (6); call lf_allgather(world, ARRAY, OTHER, stat)
      case (7); call lf_allgather(world, OTHER(:2), ARRAY, stat)
      case (8); call lf_allgatherv(world, ARRAY, OTHER, wholes, stat)
      case (9); call lf_allgatherv(world, OTHER(:2), ARRAY, pairs, stat)
      case (10); call lf_scatter(world, ARRAY, OTHER(:2), root, stat)
      case (11); call lf_scatter(world, OTHER, ARRAY, root, stat)
      case (12); call lf_scatterv(world, ARRAY, pairs, OTHER(:2), root, stat)
      case (13); call lf_scatterv(world, OTHER, wholes, ARRAY, root, stat)
      case (14); call lf_gather(world, ARRAY, OTHER, root, stat)
      case (15); call lf_gather(world, OTHER(:2), ARRAY, root, stat)
      case (16); call lf_gatherv(world, ARRAY, OTHER, wholes, root, stat)
      case (17); call lf_gatherv(world, OTHER(:2), ARRAY, pairs, root, stat)
      case (18); call lf_allreduce(world, ARRAY, LF_SUM, stat)
      case (19); call lf_broadcast(world, ARRAY, root, stat)
      case (20); call lf_put(job, OTHER(:n), ARRAY, next, stat)
      case (21)
        call lf_put_signal(job, OTHER(:n), ARRAY, signal(1), 1_int64, LF_SIGNAL_SET, next, stat)
      case (22); call lf_get(job, ARRAY, OTHER(:n), next, stat)
      case (23); call lf_alltoallv(world, ARRAY, pairs, ARRAY, lf_layout(0 * peers + 2), stat)
      case (24); call lf_start_put(job, OTHER(:n), ARRAY, next, transfer, stat)
      case (25)
        call lf_start_put_signal(job, OTHER(:n), ARRAY, signal(1), 1_int64, LF_SIGNAL_SET, next, &
          transfer, stat)
      case (26); call lf_start_get(job, ARRAY, OTHER(:n), next, transfer, stat)
      case (27); call lf_plan_alltoall(world, ARRAY, OTHER(:n), plan, stat)
      case (28); call lf_plan_alltoall(world, OTHER(:n), ARRAY, plan, stat)
      case (29); call lf_plan_alltoall(world, ARRAY, ARRAY, plan, stat)
      case (30); call lf_plan_alltoallv(world, ARRAY, pairs, OTHER(:n), pairs, plan, stat)
      case (31); call lf_plan_alltoallv(world, OTHER(:n), pairs, ARRAY, pairs, plan, stat)
      case (32); call lf_plan_allgather(world, ARRAY, OTHER, plan, stat)
      case (33); call lf_plan_allgather(world, OTHER(:2), ARRAY, plan, stat)
      case (34)
        call lf_checkpoint(job, 1, [lf_array(ARRAY)], stat)
        if (stat == LF_OK) call lf_restore(job, step, [lf_array(OTHER(:n))])
      case (35)
        call lf_checkpoint(job, 1, [lf_array(OTHER(:n))])
        call lf_restore(job, step, [lf_array(ARRAY)], stat=stat)
    end select
    if (stat == LF_OK .and. family == "start") call lf_transfer_wait(job, transfer)
    if (stat == LF_OK .and. family == "plan") then
      ARRAY = ARRAY + 1  ! A copy that was made for the plan would miss this.
      call lf_plan_start(plan)
      call lf_plan_wait(plan)
      call lf_plan_free(plan)
    end if
    call lf_barrier(world)
    after(:n) = [ARRAY]
    after(n + 1:) = OTHER
    ARRAY = unset
    call judge(number, stat, index(MAY_REFUSE, trim(family)) > 0, before, after)
  end do
end block

#undef ARRAY
#undef MAY_REFUSE
