! Saves a 6 x 4 array of real64, and prints what becomes of restoring it into others.
program shaped_rank
  use, intrinsic :: iso_fortran_env
  use landfall
  implicit none
  type(lf_job) :: job
  real(real64), target :: depth(6, 4) = 7, turned(4, 6), flat(24) = 0, layered(6, 2, 2)
  real(real32), target :: single(6, 8)
  integer(int64), target :: counts(6, 4)
  integer(int8), target :: bytes(192)

  call lf_join(job)
  call lf_checkpoint(job, 1, [lf_array(depth)])
  call try("turned", lf_array(turned))
  call try("single", lf_array(single))
  call try("counts", lf_array(counts))
  call try("flat", lf_array(flat))
  call try("layered", lf_array(layered))
  call try("bytes", lf_array(bytes))
  if (nint(sum(flat)) /= 7 * 24) error stop "the flat array is wrong"
  call lf_leave(job)

contains

  subroutine try(name, array)
    character(*), intent(in) :: name
    type(lf_array), intent(in) :: array
    integer :: step, stat

    step = 0
    call lf_restore(job, step, [array], stat=stat)
    if (stat == LF_MISMATCH) print "(2a)", name, " is refused"
    if (stat == LF_OK .and. step == 1) print "(2a)", name, " is restored"
  end subroutine
end program
