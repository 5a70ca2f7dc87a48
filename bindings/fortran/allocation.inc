! Allocation for arrays of one ELEMENT type and one rank. An assumed rank would do for all, but then
! gfortran reads the caller's undefined pointer, and warns the caller about it.

subroutine RANKED(allocate_64)(job, array, extents, symmetric, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, pointer, intent(out) :: array(DIMENSIONS)
  integer(c_int64_t), intent(in) :: extents(:)
  logical, intent(in), optional :: symmetric
  integer, intent(out), optional :: stat
  integer(c_int64_t) :: sizes(rank(array))
  type(c_ptr) :: address

  nullify (array)
  call conclude("lf_allocate", reserve(job, rank(array), extents, &
    storage_size(array, c_size_t) / 8, symmetric, address), stat)
  if (.not. c_associated(address)) return
  sizes = extents
  call c_f_pointer(address, array, sizes)
end subroutine

subroutine RANKED(allocate_32)(job, array, extents, symmetric, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, pointer, intent(out) :: array(DIMENSIONS)
  integer(c_int32_t), intent(in) :: extents(:)
  logical, intent(in), optional :: symmetric
  integer, intent(out), optional :: stat

  call RANKED(allocate_64)(job, array, int(extents, c_int64_t), symmetric, stat)
end subroutine

subroutine RANKED(free)(job, array, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, pointer, intent(inout) :: array(DIMENSIONS)
  integer, intent(out), optional :: stat
  integer(c_int) :: status

  status = LF_OK
  if (associated(array)) status = c_free(job%handle, c_loc(array))
  if (status == LF_OK) nullify (array)
  call conclude("lf_free", status, stat)
end subroutine

#undef RANKED
#undef DIMENSIONS
