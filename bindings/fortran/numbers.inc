! The calls that only numbers have: reduction and allocation.

subroutine run_allreduce(team, values, reduction, stat)
  type(lf_team), intent(in) :: team
  ELEMENT, intent(inout), target :: values(..)
  integer, intent(in) :: reduction
  integer, intent(out), optional :: stat

  call conclude("lf_allreduce", allreduce(team, view(values), PARTS, SCALAR, reduction), stat)
end subroutine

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
