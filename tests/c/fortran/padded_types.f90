! For Valgrind: types whose padding nobody has set, and which the library must look through.
program padded_types
  use, intrinsic :: iso_fortran_env, only: int8, int32, real64
  use landfall
  implicit none

  type :: pair
    integer(int32) :: count
    real(real64) :: mass
  end type
  type :: large
    type(pair) :: pairs(12)
  end type
  type :: with_kind(k)
    integer, kind :: k
    integer(int8) :: flag
    real(k) :: mass
  end type

  type(lf_job) :: job
  type(large), allocatable, target :: record
  type(with_kind(real64)), allocatable, target :: parameterized

  call lf_join(job)
  allocate (record, parameterized)
  record%pairs%count = lf_rank(job)
  record%pairs%mass = 1
  parameterized%flag = int(lf_rank(job), int8)
  parameterized%mass = 1
  call lf_checkpoint(job, 1, [lf_array(record), lf_array(parameterized)])
  call lf_broadcast(lf_world(job), record, 1)
  call lf_broadcast(lf_world(job), parameterized, 1)
  if (any(record%pairs%count /= 1) .or. parameterized%flag /= 1) error stop "wrong values"
  call lf_leave(job)
end program
