! The constants and structures of landfall.h.
module landfall2_c_types
  use, intrinsic :: iso_c_binding
  implicit none

  enum, bind(c)
    enumerator :: LF_OK = 0, LF_INVALID_ARGUMENT, LF_MISMATCH, LF_OUT_OF_MEMORY, LF_STARTUP
    enumerator :: LF_RANK_DIED, LF_RANK_SILENT, LF_RANK_ABORTED, LF_ENGINE_LOST, LF_NODE_SILENT
    enumerator :: LF_INTERNAL = 99
    enumerator :: ALLTOALL = 100, ALLTOALLV, ALLGATHER, ALLGATHERV, SCATTER, SCATTERV, GATHER
    enumerator :: GATHERV, BROADCAST
    enumerator :: LF_I8 = 200, LF_I16, LF_I32, LF_I64, LF_F32 = 208, LF_F64, LOCATED_I64, LOCATED_F64
    enumerator :: LF_SUM = 300, LF_MIN, LF_MAX
    enumerator :: LF_SIGNAL_SET = 400, LF_SIGNAL_ADD
    enumerator :: LF_EQUAL = 500, LF_NOT_EQUAL, LF_GREATER, LF_AT_LEAST, LF_LESS, LF_AT_MOST
  end enum

  type, bind(c) :: c_error
    integer(c_int) :: status, rank, node
    integer(c_int64_t) :: step
    type(c_ptr) :: message
  end type

  type, bind(c) :: c_bootstrap
    integer(c_int) :: rank, size
    type(c_funptr) :: allgather
    type(c_ptr) :: context
  end type

  type, bind(c) :: c_layout
    type(c_ptr) :: counts = c_null_ptr, offsets = c_null_ptr
  end type

  type, bind(c) :: c_shape
    integer(c_size_t) :: dimensions = 0
    type(c_ptr) :: extents = c_null_ptr, byte_strides = c_null_ptr
    logical(c_bool) :: boxes = .false.
  end type

  type, bind(c) :: c_exchange
    integer(c_int) :: pattern, root = 0
    type(c_ptr) :: send = c_null_ptr
    integer(c_size_t) :: send_bytes = 0
    type(c_ptr) :: receive = c_null_ptr
    integer(c_size_t) :: receive_bytes = 0
    type(c_layout) :: send_layout, receive_layout
    integer(c_size_t) :: element_bytes = 1
    type(c_ptr) :: tag = c_null_ptr
    type(c_shape) :: send_array, receive_array
  end type

  type, bind(c) :: lf_transfer
    integer(c_int64_t) :: handle = 0  ! The C API's lf_transfer.
  end type

  type, bind(c) :: lf_counters
    integer(c_int64_t) :: datagrams, udp_bytes, resent, duplicates, reordered, rejected
    integer(c_int64_t) :: control_messages
  end type

  type, bind(c) :: lf_step_report
    integer(c_int64_t) :: step, ready_ns, transfer_ns, commit_ns
    integer(c_int) :: last_rank
  end type
end module
