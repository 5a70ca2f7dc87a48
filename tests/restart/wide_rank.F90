! Saves an array of real(10), and prints what becomes of restoring it into others of its size.
program wide_rank
  use landfall
  implicit none
#if defined(__GFC_REAL_10__) && defined(__GFC_REAL_16__) && defined(__GFC_INT_16__)
  type(lf_job) :: job
  real(10), target :: extended(2) = 1
  complex(10), target :: pair
  real(16), target :: quadruple(2)
  integer(16), target :: counts(2)

  call lf_join(job)
  call lf_checkpoint(job, 1, [lf_array(extended)])
  call try("quadruple", lf_array(quadruple))
  call try("counts", lf_array(counts))
  call try("pair", lf_array(pair))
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
#else
  stop 77
#endif
end program
