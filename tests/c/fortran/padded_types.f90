! For Valgrind: a type whose padding nobody has set. The library must not look at its bytes.
program padded_types
  use, intrinsic :: iso_c_binding
  use landfall
  implicit none

  type, bind(c) :: pair
    integer(c_int32_t) :: count
    real(c_double) :: mass
  end type

  type(lf_job) :: job
  type(pair), allocatable, target :: pairs(:)
  type(lf_bytes) :: whole

  call lf_join(job)
  allocate (pairs(12))
  pairs%count = lf_rank(job)
  pairs%mass = 1
  whole = lf_bytes(c_loc(pairs), c_sizeof(pairs(1)), size(pairs))
  call lf_checkpoint(job, 1, [lf_array(whole)])
  call lf_broadcast(lf_world(job), whole, 1)
  if (any(pairs%count /= 1)) error stop "wrong values"
  call lf_leave(job)
end program
