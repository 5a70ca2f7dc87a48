! gfortran 12 does not set the unit of the strides in a parameterized type's array. A negative
! leftover must not make a broadcast succeed with wrong values.
module columns
  implicit none

  type :: column(n)
    integer, len :: n
    double precision :: depth(n)
  end type
end module

program unset_span
  use, intrinsic :: iso_fortran_env, only: int64
  use landfall
  use columns
  implicit none
  type(lf_job) :: job
  type(column(:)), allocatable :: sea
  integer(int64), allocatable, volatile :: leftovers(:)
  integer :: i, stat

  call lf_join(job)
  allocate (leftovers(9), source=-99_int64) ! Of the size of `sea`.
  deallocate (leftovers)
  allocate (column(4) :: sea)
  do i = 1, 4
    sea%depth(i) = merge(i, 0, lf_rank(job) == 0)
  end do
  call lf_broadcast(lf_world(job), sea%depth, 0, stat)
  if (stat == LF_INVALID_ARGUMENT) call lf_broadcast(lf_world(job), sea%depth(:), 0, stat)
  if (stat /= LF_OK .or. any([(nint(sea%depth(i)) /= i, i=1, 4)])) error stop "wrong values"
  call lf_leave(job)
end program
