! The body of the module for one ELEMENT type. Only its generic names are public.
!
! Every type can be saved and broadcast. Numbers define SCALAR, PARTS and TAG, and have every call.
! lf_bytes defines BYTES, and has all but reduction and allocation.
use landfall2_c_api
use landfall2_status
use landfall2_job
use landfall2_memory
use landfall2_exchange
use landfall3_grids, only: lf_grid_array, grid_array_of, lf_halo, lf_halo_run
use landfall3_checkpoint, only: lf_array, array_of
implicit none
private

public :: lf_array, lf_broadcast
interface lf_array
  module procedure describe
end interface
interface lf_broadcast
  module procedure run_broadcast
end interface

#if defined(SCALAR) || defined(BYTES)
public :: lf_put, lf_put_signal, lf_get, lf_start_put, lf_start_put_signal, lf_start_get
public :: lf_alltoall, lf_alltoallv, lf_allgather, lf_allgatherv, lf_scatter, lf_scatterv
public :: lf_gather, lf_gatherv, lf_plan_alltoall, lf_plan_alltoallv, lf_plan_allgather
public :: lf_grid_array, lf_halo_run
interface lf_grid_array
  module procedure describe_on_grid
end interface
interface lf_halo_run
  module procedure run_halo
end interface
interface lf_alltoall
  module procedure run_alltoall
end interface
interface lf_alltoallv
  module procedure run_alltoallv
end interface
interface lf_allgather
  module procedure run_allgather
end interface
interface lf_allgatherv
  module procedure run_allgatherv
end interface
interface lf_scatter
  module procedure run_scatter
end interface
interface lf_scatterv
  module procedure run_scatterv
end interface
interface lf_gather
  module procedure run_gather
end interface
interface lf_gatherv
  module procedure run_gatherv
end interface
interface lf_plan_alltoall
  module procedure plan_alltoall
end interface
interface lf_plan_alltoallv
  module procedure plan_alltoallv
end interface
interface lf_plan_allgather
  module procedure plan_allgather
end interface
interface lf_put
  module procedure put
end interface
interface lf_put_signal
  module procedure put_signal
end interface
interface lf_start_put
  module procedure start_put
end interface
interface lf_start_put_signal
  module procedure start_put_signal
end interface
interface lf_start_get
  module procedure start_get
end interface
interface lf_get
  module procedure get
end interface
#endif

#ifdef SCALAR
public :: lf_allocate, lf_free, lf_allreduce
interface lf_allocate
  module procedure allocate_count_64, allocate_count_32
  module procedure allocate_64_1, allocate_64_2, allocate_64_3, allocate_64_4
  module procedure allocate_64_5, allocate_64_6, allocate_64_7
  module procedure allocate_32_1, allocate_32_2, allocate_32_3, allocate_32_4
  module procedure allocate_32_5, allocate_32_6, allocate_32_7
end interface
interface lf_free
  module procedure free_1, free_2, free_3, free_4, free_5, free_6, free_7
end interface
interface lf_allreduce
  module procedure run_allreduce
end interface
#else
#define TAG ""
#endif

#ifdef BYTES
! Without TARGET, gfortran may assume that a call changes nothing that its argument points to.
#define INPUT(name) ELEMENT, intent(in), target :: name
#define OUTPUT(name) INPUT(name)
#define VARIABLE(name) INPUT(name)
#define view view_bytes
#else
#define INPUT(name) ELEMENT, intent(in), target :: name(..)
#define OUTPUT(name) ELEMENT, intent(inout), target :: name(..)
! POINTER keeps out expressions and the compiler's copies, and ASYNCHRONOUS vector subscripts.
#define VARIABLE(name) ELEMENT, pointer, intent(in), asynchronous :: name(..)
! As tag_of names the type in C++. Members compare other types by their size alone.
character(len(TAG) + 1, c_char), target, save :: tag = TAG // c_null_char
#endif

contains

#ifndef BYTES
type(memory) function view(array)
  INPUT(array)

  view = view_array(array, storage_size(array, c_size_t) / 8, c_loc(tag))
end function
#endif

type(lf_array) function describe(variable)
  VARIABLE(variable)
#ifdef SAVED_AS
  ! Only checkpoints know this tag, since C++ has another for the same type.
  character(len(SAVED_AS) + 1, c_char), target, save :: saved_tag = SAVED_AS // c_null_char
  type(memory) :: tagged

  tagged = view(variable)
  tagged%tag = c_loc(saved_tag)
  describe = array_of(tagged)
#else

  describe = array_of(view(variable))
#endif
end function

subroutine run_broadcast(team, data, root, stat)
  type(lf_team), intent(in) :: team
  OUTPUT(data)
  integer, intent(in) :: root
  integer, intent(out), optional :: stat
  type(memory) :: both

  both = view(data)
  call conclude("lf_broadcast", exchange(team, BROADCAST, both, both, root), stat)
end subroutine

#if defined(SCALAR) || defined(BYTES)
#include "collectives.inc"
#include "grids.inc"
#include "one_sided.inc"
#endif
#ifdef SCALAR
#include "numbers.inc"
#endif

#undef ELEMENT
#undef SCALAR
#undef PARTS
#undef TAG
#undef SAVED_AS
#undef BYTES
#undef INPUT
#undef OUTPUT
#undef VARIABLE
#undef view
