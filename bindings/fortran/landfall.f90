! Landfall for Fortran. Each call has the meaning of its namesake in landfall.h. Sizes come from
! the arrays, counts are in elements, and ranks count from 0. A call that fails sets its optional
! `stat`, or else stops the program with a message.
!
! Each shared library that uses this module exports a copy of its code, and calls whichever copy
! was loaded first. So a release that changes a type or a signature needs new names: raise the 2
! in landfall2_ and lf_fortran2_.
module landfall
  use landfall2_c_api, only: lf_counters, lf_step_report, LF_OK, LF_INVALID_ARGUMENT, LF_MISMATCH, &
    LF_OUT_OF_MEMORY, LF_STARTUP, LF_RANK_DIED, LF_RANK_SILENT, LF_RANK_ABORTED, LF_ENGINE_LOST, &
    LF_NODE_SILENT, LF_INTERNAL, LF_SUM, LF_MIN, LF_MAX, LF_SIGNAL_SET, LF_SIGNAL_ADD, LF_EQUAL, &
    LF_NOT_EQUAL, LF_GREATER, LF_AT_LEAST, LF_LESS, LF_AT_MOST, lf_transfer
  use landfall2_status, only: lf_error, lf_last_error, lf_is_agreed
  use landfall2_job
  use landfall2_exchange, only: lf_layout
  use landfall2_memory, only: lf_bytes
  use landfall3_checkpoint, only: lf_array, lf_checkpoint, lf_restore, lf_saved_sizes
  use landfall2_checkpoint_disk
  use landfall3_checkpoint_named
  use landfall2_checkpoint_hooks
  use landfall2_output
  use landfall3_grids, only: lf_decomposition, lf_decompose, lf_decompose_evenly, &
    lf_decomposition_box, lf_decomposition_free, lf_grid_array, lf_plan_transpose, lf_halo, &
    lf_plan_halo, lf_halo_run, lf_halo_release, lf_halo_start, lf_halo_test, lf_halo_wait, lf_halo_free
  use landfall2_located
  use landfall2_join_mpi
  use landfall2_i8
  use landfall2_i16
  use landfall2_i32
  use landfall2_i64
  use landfall2_f32
  use landfall2_f64
  use landfall2_c32
  use landfall2_c64
  use landfall2_bytes
  use landfall2_logical_8
  use landfall2_logical_16
  use landfall2_logical_32
  use landfall2_logical_64
  use landfall2_string
  use landfall2_wide_string
  use landfall2_i128
  use landfall2_f80
  use landfall2_c80
  use landfall2_f128
  use landfall2_c128
  use landfall2_word_32
  use landfall2_word_64
  implicit none
end module
