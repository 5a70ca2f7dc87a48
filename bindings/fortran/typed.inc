! The body of the module for one ELEMENT type. Only its generic names are public.
use landfall_c_api
use landfall_status
use landfall_job
use landfall_exchange
implicit none
private
public :: lf_allocate, lf_free, lf_put, lf_put_signal, lf_get, lf_allreduce
public :: lf_start_put, lf_start_put_signal, lf_start_get
public :: lf_alltoall, lf_alltoallv, lf_allgather, lf_allgatherv, lf_scatter, lf_scatterv
public :: lf_gather, lf_gatherv, lf_plan_alltoall, lf_plan_alltoallv, lf_plan_allgather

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
interface lf_allreduce
  module procedure run_allreduce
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

contains

#include "collectives.inc"
#include "memory.inc"

#undef ELEMENT
#undef SCALAR
#undef PARTS
