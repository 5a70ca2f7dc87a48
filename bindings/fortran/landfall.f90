! Landfall for Fortran. Each call has the meaning of its namesake in landfall.h. Sizes come from
! the arrays, counts are in elements, and ranks count from 0. A call that fails sets its optional
! `stat`, or else stops the program with a message.
module landfall
  use landfall_c_api, only: lf_counters, lf_step_report, LF_OK, LF_INVALID_ARGUMENT, LF_MISMATCH, &
    LF_OUT_OF_MEMORY, LF_STARTUP, LF_RANK_DIED, LF_RANK_SILENT, LF_RANK_ABORTED, LF_ENGINE_LOST, &
    LF_NODE_SILENT, LF_INTERNAL, LF_SUM, LF_MIN, LF_MAX, LF_SIGNAL_SET, LF_SIGNAL_ADD, LF_EQUAL, &
    LF_NOT_EQUAL, LF_GREATER, LF_AT_LEAST, LF_LESS, LF_AT_MOST, lf_transfer
  use landfall_status, only: lf_error, lf_last_error, lf_is_agreed
  use landfall_job
  use landfall_exchange, only: lf_layout
  use landfall_memory, only: lf_bytes
  use landfall_checkpoint, only: lf_array, lf_checkpoint, lf_restore, lf_saved_sizes
  use landfall_checkpoint_hooks
  use landfall_join_mpi
  use landfall_i8
  use landfall_i16
  use landfall_i32
  use landfall_i64
  use landfall_f32
  use landfall_f64
  use landfall_c32
  use landfall_c64
  use landfall_bytes
  use landfall_logical_8
  use landfall_logical_16
  use landfall_logical_32
  use landfall_logical_64
  use landfall_string
  use landfall_wide_string
  use landfall_i128
  use landfall_f80
  use landfall_c80
  use landfall_f128
  use landfall_c128
  use landfall_word_32
  use landfall_word_64
  implicit none
end module
