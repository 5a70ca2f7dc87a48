! Makes call `number`, with FORM on one side and OTHER on the other. `k` is FORM's size.
! Each family is compiled only if its macro is defined. forms.F90 numbers them in the same way.
select case (number)
#ifdef SEND
  case (1); call lf_alltoall(world, FORM, OTHER(:k), stat)
  case (2); call lf_alltoallv(world, FORM, swapped(k), OTHER(:2 * k), spaced(k), stat)
  case (3); call lf_allgather(world, FORM, OTHER(:2 * k), stat)
  case (4); call lf_allgatherv(world, FORM, OTHER(:2 * k), swapped(2 * k), stat)
  case (5); call lf_scatter(world, FORM, OTHER(:k / 2), root, stat)
  case (6); call lf_scatterv(world, FORM, swapped(k), OTHER(:k / 2), root, stat)
  case (7); call lf_gather(world, FORM, OTHER(:2 * k), root, stat)
  case (8); call lf_gatherv(world, FORM, OTHER(:2 * k), swapped(2 * k), root, stat)
  case (9); call lf_put(job, OTHER(:k), FORM, peer, stat)
  case (10); call lf_put_signal(job, OTHER(:k), FORM, signal(1), 1_int64, LF_SIGNAL_SET, peer, stat)
#endif
#ifdef RECEIVE
  case (11); call lf_alltoall(world, OTHER(:k), FORM, stat)
  case (12); call lf_alltoallv(world, OTHER(:2 * k), spaced(k), FORM, swapped(k), stat)
  case (13); call lf_allgather(world, OTHER(:k / 2), FORM, stat)
  case (14); call lf_allgatherv(world, OTHER(:k / 2), FORM, swapped(k), stat)
  case (15); call lf_scatter(world, OTHER(:2 * k), FORM, root, stat)
  case (16); call lf_scatterv(world, OTHER(:2 * k), swapped(2 * k), FORM, root, stat)
  case (17); call lf_gather(world, OTHER(:k / 2), FORM, root, stat)
  case (18); call lf_gatherv(world, OTHER(:k / 2), FORM, swapped(k), root, stat)
  case (19); call lf_get(job, FORM, OTHER(:k), peer, stat)
  case (20); call lf_alltoall(world, FORM, FORM, stat)
  case (21); call lf_allreduce(world, FORM, LF_SUM, stat)
#endif
#ifdef BROADCAST
  case (22); call lf_broadcast(world, FORM, root, stat)
#endif
#ifdef START_PUT
  case (23); call lf_start_put(job, OTHER(:k), FORM, peer, transfer, stat)
  case (24); call lf_start_put_signal(job, OTHER(:k), FORM, signal(1), 1_int64, LF_SIGNAL_SET, peer, transfer, stat)
#endif
#ifdef START_GET
  case (25); call lf_start_get(job, FORM, OTHER(:k), peer, transfer, stat)
#endif
#ifdef REMOTE
  case (26); call lf_put(job, FORM, OTHER(:k), peer, stat)
  case (27); call lf_put_signal(job, FORM, OTHER(:k), signal(1), 1_int64, LF_SIGNAL_SET, peer, stat)
  case (28); call lf_get(job, OTHER(:k), FORM, peer, stat)
  case (29); call lf_start_put(job, FORM, OTHER(:k), peer, transfer, stat)
  case (30); call lf_start_put_signal(job, FORM, OTHER(:k), signal(1), 1_int64, LF_SIGNAL_SET, peer, transfer, stat)
  case (31); call lf_start_get(job, OTHER(:k), FORM, peer, transfer, stat)
#endif
#ifdef PLAN
  case (32); call lf_plan_alltoall(world, FORM, OTHER(:k), plan, stat)
  case (33); call lf_plan_alltoall(world, OTHER(:k), FORM, plan, stat)
  case (34); call lf_plan_alltoallv(world, FORM, swapped(k), OTHER(:2 * k), spaced(k), plan, stat)
  case (35); call lf_plan_alltoallv(world, OTHER(:2 * k), spaced(k), FORM, swapped(k), plan, stat)
  case (36); call lf_plan_allgather(world, FORM, OTHER(:2 * k), plan, stat)
  case (37); call lf_plan_allgather(world, OTHER(:k / 2), FORM, plan, stat)
#endif
#ifdef CHECKPOINT
  case (38); call lf_checkpoint(job, 1, [lf_array(FORM), after_litter()], stat)
  case (39); call lf_restore(job, step, [lf_array(FORM), after_litter()], stat=stat)
#endif
  case default; stat = left_out
end select
