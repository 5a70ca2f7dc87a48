! Put and get for one ELEMENT type.

subroutine put(job, destination, source, target, stat)
  type(lf_job), intent(in) :: job
  OUTPUT(destination)
  INPUT(source)
  integer, intent(in) :: target
  integer, intent(out), optional :: stat
  integer(c_int8_t), allocatable, target :: room(:)
  type(memory) :: from, into
  integer(c_int) :: status

  from = packed(view(source), room)
  into = view(destination)
  status = copy_status(into, from)
  if (status == LF_OK) then
    status = c_put(job%handle, into%address, from%address, from%bytes, target)
  end if
  call conclude("lf_put", status, stat)
end subroutine

subroutine put_signal(job, destination, source, signal, value, how, target, stat)
  type(lf_job), intent(in) :: job
  OUTPUT(destination)
  INPUT(source)
  integer(c_int64_t), intent(inout), target :: signal
  integer(c_int64_t), intent(in) :: value
  integer, intent(in) :: how, target
  integer, intent(out), optional :: stat
  integer(c_int8_t), allocatable, target :: room(:)
  type(memory) :: from, into
  integer(c_int) :: status

  from = packed(view(source), room)
  into = view(destination)
  status = copy_status(into, from)
  if (status == LF_OK) then
    status = c_put_signal(job%handle, into%address, from%address, from%bytes, &
      c_loc(signal), value, how, target)
  end if
  call conclude("lf_put_signal", status, stat)
end subroutine

subroutine get(job, destination, source, target, stat)
  type(lf_job), intent(in) :: job
  OUTPUT(destination)
  INPUT(source)
  integer, intent(in) :: target
  integer, intent(out), optional :: stat
  integer(c_int8_t), allocatable, target :: room(:)
  type(memory) :: from, into
  integer(c_int) :: status

  from = view(source)
  into = packed(view(destination), room)
  status = copy_status(into, from)
  if (status == LF_OK) then
    status = c_get(job%handle, into%address, from%address, from%bytes, target)
  end if
  if (status == LF_OK) call unpack_into(view(destination), into)
  call conclude("lf_get", status, stat)
end subroutine

! No array below is declared contiguous: the compiler's packed copy would end with the call.
subroutine start_put(job, destination, source, target, transfer, stat)
  type(lf_job), intent(in) :: job
  OUTPUT(destination)
  INPUT(source)
  asynchronous :: destination, source
  integer, intent(in) :: target
  type(lf_transfer), intent(out), optional :: transfer
  integer, intent(out), optional :: stat
  type(memory) :: from, into
  type(lf_transfer) :: started
  integer(c_int) :: status

  from = view(source)
  into = view(destination)
  status = copy_status(into, from)
  if (status == LF_OK) then
    status = c_start_put(job%handle, into%address, from%address, from%bytes, target, started)
  end if
  call end_start("lf_start_put", job, from, status, started, transfer, stat)
end subroutine

subroutine start_put_signal(job, destination, source, signal, value, how, target, transfer, stat)
  type(lf_job), intent(in) :: job
  OUTPUT(destination)
  INPUT(source)
  asynchronous :: destination, source
  integer(c_int64_t), intent(inout), target :: signal
  integer(c_int64_t), intent(in) :: value
  integer, intent(in) :: how, target
  type(lf_transfer), intent(out), optional :: transfer
  integer, intent(out), optional :: stat
  type(memory) :: from, into
  type(lf_transfer) :: started
  integer(c_int) :: status

  from = view(source)
  into = view(destination)
  status = copy_status(into, from)
  if (status == LF_OK) then
    status = c_start_put_signal(job%handle, into%address, from%address, from%bytes, &
      c_loc(signal), value, how, target, started)
  end if
  call end_start("lf_start_put_signal", job, from, status, started, transfer, stat)
end subroutine

subroutine start_get(job, destination, source, target, transfer, stat)
  type(lf_job), intent(in) :: job
  OUTPUT(destination)
  INPUT(source)
  asynchronous :: destination, source
  integer, intent(in) :: target
  type(lf_transfer), intent(out), optional :: transfer
  integer, intent(out), optional :: stat
  type(memory) :: from, into
  type(lf_transfer) :: started
  integer(c_int) :: status

  from = view(source)
  into = view(destination)
  status = copy_status(into, from)
  if (status == LF_OK) then
    status = c_start_get(job%handle, into%address, from%address, from%bytes, target, started)
  end if
  call end_start("lf_start_get", job, into, status, started, transfer, stat)
end subroutine
