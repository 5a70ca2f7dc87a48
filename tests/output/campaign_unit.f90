! The Fortran part of campaign_rank.c. It writes month.RANK, and keeps only the last finished one.
subroutine write_unit(job, step, total, ends_month) bind(c)
  use, intrinsic :: iso_c_binding, only: c_bool, c_int64_t
  use landfall
  implicit none
  type(lf_job), value :: job
  integer(c_int64_t), value :: step, total
  logical(c_bool), value :: ends_month
  integer, save :: unit = 0
  character(32) :: name

  write (name, "(a, i0)") "month.", lf_rank(job)
  if (unit == 0) then
    open (newunit=unit, file=name, position="append")
    call lf_register_output(job, unit)
  end if
  write (unit, "(a, i0, a, i0)") "step ", step, " sum ", total
  if (.not. ends_month) return
  close (unit)
  unit = 0
  call lf_remove_output(job, trim(name) // ".1")
  call lf_rename_output(job, name, trim(name) // ".1")
end subroutine
