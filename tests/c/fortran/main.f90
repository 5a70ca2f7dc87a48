! Runs the named case on every rank.
program fortran_api_test
  use test_support
  use test_collectives
  use test_grids
  use test_memory
  use test_other_types
  implicit none
  character(32) :: name

  call get_command_argument(1, name)
  call lf_join(job)
  world = lf_world(job)
  me = lf_rank(job)
  call check(lf_size(job) == ranks .and. lf_nodes(job) == 2, "five ranks on two nodes")
  call check(lf_node(job) == lf_node_of(job, me), "this rank's node")

  select case (name)
    case ("allocation")
      call allocation()
    case ("even_collectives")
      call even_collectives()
    case ("uneven_collectives")
      call uneven_collectives()
    case ("sections")
      call sections()
      call named_sections()
      call heap_sections()
    case ("boxes")
      call boxes()
    case ("allreduce")
      call reductions()
    case ("plans")
      call plans()
      call plans_in_slabs()
    case ("plans_on_copies")
      call plans_in_procedures()
    case ("halos")
      call halos()
    case ("grid_arrays")
      call grid_arrays()
    case ("transposes")
      call transposes()
    case ("teams")
      call teams()
    case ("one_sided")
      call one_sided()
    case ("intrinsic_types")
      call intrinsic_types()
    case ("strings")
      call strings()
    case ("bytes")
      call derived_types()
      call plans_on_bytes()
      call bad_bytes()
    case ("misuse")
      call misuse()
    case ("no_stat")
      call lf_broadcast(world, me, ranks)
      print *, "went on"
    case ("no_stat_after_write")
      write (error_unit, *) "before the call"
      call lf_broadcast(world, me, ranks)
    case ("no_stat_in_write")
      write (error_unit, *) failing()
      print *, "went on"
    case default
      error stop "unknown case"
  end select
  call lf_leave(job)

contains

  integer function failing()
    failing = 0
    call lf_broadcast(world, failing, ranks)
  end function
end program
