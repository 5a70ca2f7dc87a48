! Allocation, put and get for arrays of one ELEMENT type.

#define RANKED(name) name/**/_1
#define DIMENSIONS :
#include "allocation.inc"
#define RANKED(name) name/**/_2
#define DIMENSIONS :,:
#include "allocation.inc"
#define RANKED(name) name/**/_3
#define DIMENSIONS :,:,:
#include "allocation.inc"
#define RANKED(name) name/**/_4
#define DIMENSIONS :,:,:,:
#include "allocation.inc"
#define RANKED(name) name/**/_5
#define DIMENSIONS :,:,:,:,:
#include "allocation.inc"
#define RANKED(name) name/**/_6
#define DIMENSIONS :,:,:,:,:,:
#include "allocation.inc"
#define RANKED(name) name/**/_7
#define DIMENSIONS :,:,:,:,:,:,:
#include "allocation.inc"

subroutine allocate_count_64(job, array, count, symmetric, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, pointer, intent(out) :: array(:)
  integer(c_int64_t), intent(in) :: count
  logical, intent(in), optional :: symmetric
  integer, intent(out), optional :: stat

  call allocate_64_1(job, array, [count], symmetric, stat)
end subroutine

subroutine allocate_count_32(job, array, count, symmetric, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, pointer, intent(out) :: array(:)
  integer(c_int32_t), intent(in) :: count
  logical, intent(in), optional :: symmetric
  integer, intent(out), optional :: stat

  call allocate_32_1(job, array, [count], symmetric, stat)
end subroutine

subroutine put(job, destination, source, target, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, intent(inout), target :: destination(..)
  ELEMENT, intent(in), target :: source(..)
  integer, intent(in) :: target
  integer, intent(out), optional :: stat
  integer(c_int8_t), allocatable, target :: room(:)
  type(memory) :: from
  integer(c_int) :: status

  from = packed(view(source), room)
  status = copy_status(view(destination), from)
  if (status == LF_OK) then
    status = c_put(job%handle, c_loc(destination), from%address, from%bytes, target)
  end if
  call conclude("lf_put", status, stat)
end subroutine

subroutine put_signal(job, destination, source, signal, value, how, target, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, intent(inout), target :: destination(..)
  ELEMENT, intent(in), target :: source(..)
  integer(c_int64_t), intent(inout), target :: signal
  integer(c_int64_t), intent(in) :: value
  integer, intent(in) :: how, target
  integer, intent(out), optional :: stat
  integer(c_int8_t), allocatable, target :: room(:)
  type(memory) :: from
  integer(c_int) :: status

  from = packed(view(source), room)
  status = copy_status(view(destination), from)
  if (status == LF_OK) then
    status = c_put_signal(job%handle, c_loc(destination), from%address, from%bytes, &
      c_loc(signal), value, how, target)
  end if
  call conclude("lf_put_signal", status, stat)
end subroutine

subroutine get(job, destination, source, target, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, intent(inout), target :: destination(..)
  ELEMENT, intent(in), target :: source(..)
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
! Of a section such as points%x, gfortran makes one regardless. A put has staged it on return.
subroutine start_put(job, destination, source, target, transfer, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, intent(inout), target, asynchronous :: destination(..)
  ELEMENT, intent(in), target, asynchronous :: source(..)
  integer, intent(in) :: target
  type(lf_transfer), intent(out), optional :: transfer
  integer, intent(out), optional :: stat
  type(memory) :: from
  integer(c_int) :: status

  from = view(source)
  status = copy_status(view(destination), from)
  if (status == LF_OK) then
    status = c_start_put(job%handle, c_loc(destination), from%address, from%bytes, target, transfer)
  end if
  call conclude("lf_start_put", status, stat)
end subroutine

subroutine start_put_signal(job, destination, source, signal, value, how, target, transfer, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, intent(inout), target, asynchronous :: destination(..)
  ELEMENT, intent(in), target, asynchronous :: source(..)
  integer(c_int64_t), intent(inout), target :: signal
  integer(c_int64_t), intent(in) :: value
  integer, intent(in) :: how, target
  type(lf_transfer), intent(out), optional :: transfer
  integer, intent(out), optional :: stat
  type(memory) :: from
  integer(c_int) :: status

  from = view(source)
  status = copy_status(view(destination), from)
  if (status == LF_OK) then
    status = c_start_put_signal(job%handle, c_loc(destination), from%address, from%bytes, &
      c_loc(signal), value, how, target, transfer)
  end if
  call conclude("lf_start_put_signal", status, stat)
end subroutine

subroutine start_get(job, destination, source, target, transfer, stat)
  type(lf_job), intent(in) :: job
  ELEMENT, intent(inout), target, asynchronous :: destination(..)
  ELEMENT, intent(in), target, asynchronous :: source(..)
  integer, intent(in) :: target
  type(lf_transfer), intent(out), optional :: transfer
  integer, intent(out), optional :: stat
  type(memory) :: from
  type(lf_transfer) :: started
  integer(c_int) :: status

  from = view(source)
  status = copy_status(view(destination), from)
  if (status == LF_OK) then
    status = c_start_get(job%handle, c_loc(destination), from%address, from%bytes, target, started)
  end if
#ifdef __GFORTRAN__
  ! A copy has to be filled before it goes back.
  if (status == LF_OK) then
    if (lf_fortran_is_copy(destination)) status = c_transfer_wait(job%handle, started%handle)
  end if
#endif
  if (present(transfer)) transfer = started
  call conclude("lf_start_get", status, stat)
end subroutine
