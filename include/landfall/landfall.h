/* Landfall for C99 and later. Each call has the meaning of its namesake in the C++ headers. */
#ifndef LANDFALL_LANDFALL_H
#define LANDFALL_LANDFALL_H

/* NOLINTBEGIN(modernize-*): this header is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>

#include "landfall/export.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct lf_job lf_job;
typedef struct lf_team lf_team;
typedef struct lf_plan lf_plan;
typedef struct lf_decomposition lf_decomposition;
typedef struct lf_halo lf_halo;

/* ---- Errors ---- */

typedef int lf_status;
enum {
  LF_OK = 0,
  /* The job goes on. The call changed nothing, except the receive blocks after LF_MISMATCH. */
  LF_INVALID_ARGUMENT = 1, /**< Misuse that no other rank saw, or on all a bad folder. */
  LF_MISMATCH = 2,         /**< Ranks disagree on a collective's arguments. All members get this. */
  LF_OUT_OF_MEMORY = 3,
  /* The job is over, and every later call fails at once. */
  LF_STARTUP = 4,
  LF_RANK_DIED = 5,
  LF_RANK_SILENT = 6,
  LF_RANK_ABORTED = 7,
  LF_ENGINE_LOST = 8,
  LF_NODE_SILENT = 9,
  LF_INTERNAL = 99 /**< A fault in the library. Abort the job. */
};

typedef struct lf_error {
  lf_status status;
  int rank;            /**< The world rank at fault, or -1. */
  int node;            /**< The node at fault, or -1. */
  uint64_t step;       /**< The failed step, counted from 1 by its team or plan, or 0. */
  const char* message; /**< Never null. */
} lf_error;

/** This thread's latest failure. It stays as it is until the thread's next failure. */
LANDFALL_API const lf_error* lf_last_error(void);
/** 1 if `error` ended the job with a verdict that a majority of its nodes agreed on, and else 0.
 * Each step has ended alike on all ranks that get 1, on any network. */
LANDFALL_API int lf_is_agreed(const lf_error* error);
/** Such as "rank_died". */
LANDFALL_API const char* lf_status_name(lf_status status);
/** Records a failure for lf_last_error and returns `status`. For callbacks and bindings. Keeps up
 * to 4,095 bytes of `message`. */
LANDFALL_API lf_status lf_fail(lf_status status, const char* message);

/* ---- The job ---- */

/** How ranks find each other when no launcher says. landfall/mpi.h has the one for MPI. */
typedef struct lf_bootstrap {
  int rank;
  int size;
  /** Copies every rank r's `mine`, of bytes[r] bytes, to all + offsets[r]. Returns LF_OK, or what
   * lf_fail returned. Called only while joining. */
  lf_status (*allgather)(void* context, const void* mine, void* all, const int* bytes,
                         const int* offsets);
  void* context;
} lf_bootstrap;

/** Joins through `landfall run`, PMIx or PMI, or as the only rank when there is no launcher. */
LANDFALL_API lf_status lf_join(lf_job** job);
LANDFALL_API lf_status lf_join_with(const lf_bootstrap* bootstrap, lf_job** job);
/** Collective. Even if it fails, it frees the job with its remaining plans, teams and memory. */
LANDFALL_API lf_status lf_leave(lf_job* job);
/** Names the job in place of LANDFALL_JOB, before its first checkpoint or restore. Its checkpoints
 * belong to that name, which all ranks give alike. */
LANDFALL_API lf_status lf_set_name(lf_job* job, const char* name);
/** Makes every rank's calls fail with LF_RANK_ABORTED and `reason`. It returns. */
LANDFALL_API void lf_abort(lf_job* job, const char* reason);
/** The error that ended the job, if one has. For loops that poll without other calls. */
LANDFALL_API lf_status lf_check(const lf_job* job);
/** A waiting call runs `hook` every few milliseconds. A null hook ends that. */
LANDFALL_API lf_status lf_while_waiting(lf_job* job, void (*hook)(void* context), void* context);

/* These return -1 for a bad argument. */
LANDFALL_API int lf_rank(const lf_job* job);
LANDFALL_API int lf_size(const lf_job* job);
LANDFALL_API int lf_node(const lf_job* job);
LANDFALL_API int lf_nodes(const lf_job* job);
LANDFALL_API int lf_node_of(const lf_job* job, int rank);

/* ---- Memory. These return null on failure, and lf_last_error says why. ---- */

/** Collective over the world. Zeroed, symmetric, aligned to 64 bytes. Counts may differ by rank. */
LANDFALL_API void* lf_allocate(lf_job* job, size_t count, size_t element_bytes);
/** `alignment` is a power of two up to 2 MiB. */
LANDFALL_API void* lf_allocate_aligned(lf_job* job, size_t count, size_t element_bytes,
                                       size_t alignment);
/** Not collective and not zeroed. For collectives and plans; one-sided calls cannot name it. */
LANDFALL_API void* lf_allocate_private(lf_job* job, size_t count, size_t element_bytes);
/** Waits for no other rank. Null is allowed. */
LANDFALL_API lf_status lf_free(lf_job* job, void* memory);
LANDFALL_API bool lf_is_symmetric(const lf_job* job, const void* address, size_t bytes);
/** Whether the bytes lie in one live allocation of these calls, symmetric or private. */
LANDFALL_API bool lf_is_allocated(const lf_job* job, const void* address, size_t bytes);

/* ---- Checkpoints. Both calls are collective over the world. ---- */

/** Any memory. Sizes may differ by rank. */
typedef struct lf_array {
  void* data;
  size_t bytes;
} lf_array;

/** Once it returns LF_OK on any rank, the arrays survive the loss of any one of several nodes. */
LANDFALL_API lf_status lf_checkpoint(lf_job* job, uint64_t step, const lf_array* arrays,
                                     size_t count);
/** Fills `step` and the arrays from the last checkpoint. If there has been none, or on an error,
 * they stay as they are. `restored` may be null. */
LANDFALL_API lf_status lf_restore(lf_job* job, uint64_t* step, const lf_array* arrays, size_t count,
                                  bool* restored);

/** What an array holds. `tag` is as in a collective, or NULL. The last extent runs fastest. */
typedef struct lf_array_form {
  const char* tag;
  size_t dimensions;
  int64_t extents[16];
} lf_array_form;

/** With a form for each array. A restore that would give other values is an LF_MISMATCH. */
LANDFALL_API lf_status lf_checkpoint_forms(lf_job* job, uint64_t step, const lf_array* arrays,
                                           const lf_array_form* forms, size_t count);
LANDFALL_API lf_status lf_restore_forms(lf_job* job, uint64_t* step, const lf_array* arrays,
                                        const lf_array_form* forms, size_t count, bool* restored);

/** Gives the bytes of each array that this rank saved in the checkpoint that lf_restore would take.
 * It fills at most `room` entries, and leaves the others as they are. `count`, which may be null,
 * gets the number of saved arrays, or 0 if there has been no checkpoint. */
LANDFALL_API lf_status lf_saved_sizes(lf_job* job, size_t* bytes, size_t room, size_t* count);
/** Gives the step of the newest checkpoint in LANDFALL_CHECKPOINT_DIR that would survive a loss of
 * power. It does not wait for the disk. If there is none, `step` stays. `found` may be null. */
LANDFALL_API lf_status lf_step_on_disk(lf_job* job, uint64_t* step, bool* found);
/** Waits until the last checkpoint is on disk. `on_disk` is false if there is no checkpoint or no
 * folder, or if the disk fails or stalls, which is then printed. */
LANDFALL_API lf_status lf_wait_for_disk(lf_job* job, bool* on_disk);
/** For a program that stops early. The run does not count as finished at lf_leave, so the next one
 * goes on from its checkpoint on disk. All ranks call it. */
LANDFALL_API lf_status lf_mark_unfinished(lf_job* job);
/** Whether to checkpoint and leave now: some rank has got SIGTERM, SIGHUP or SIGUSR1, or the next
 * call might leave less than `reserve_seconds` of Slurm's allocation. If so, it calls
 * lf_mark_unfinished. From the first call on, those signals end no rank. It is collective. */
LANDFALL_API lf_status lf_should_stop(lf_job* job, bool* stops, double reserve_seconds);
/** Declares an output file of this rank, which is open for appending. Checkpoints flush it, sync it
 * and save its length. A restore cuts it back, or this call does if it comes later. It may be
 * closed at any time. If the job can restart or resume, a checkpoint is refused while a file is
 * open for writing that is not declared. */
LANDFALL_API lf_status lf_register_output(lf_job* job, FILE* stream);
LANDFALL_API lf_status lf_register_output_fd(lf_job* job, int descriptor);
/** For another kind of buffer, which `flush` empties while the file is open. After a cut, `seek`,
 * which may be null, is told where its descriptor stands. Both fail by returning anything but 0.
 * Without `flush`, the file is closed at each checkpoint. */
LANDFALL_API lf_status lf_register_output_path(lf_job* job, const char* path,
                                               int (*flush)(void* context),
                                               int (*seek)(void* context, uint64_t position),
                                               void* context);
/** For a file that cannot be cut back, such as NetCDF's. Checkpoints call `flush` while it is open,
 * and sync it. */
LANDFALL_API lf_status lf_register_uncut_output(lf_job* job, const char* path,
                                                int (*flush)(void* context), void* context);
/** Renames a closed output file or a folder of this rank, and replaces any file at `to`. A restore
 * undoes that, so that the program can repeat it. Any other way to do so is refused. */
LANDFALL_API lf_status lf_rename_output(lf_job* job, const char* from, const char* to);
/** Likewise. `path` may be missing. Its room is free once no restore can need it. */
LANDFALL_API lf_status lf_remove_output(lf_job* job, const char* path);
/** A restart may lose or repeat what is written to this file, or anywhere below this folder. */
LANDFALL_API lf_status lf_waive_output(lf_job* job, const char* path);
/* Only for the Fortran module. This thread's next checkpoint gives its advice in Fortran. */
LANDFALL_API void lf_note_fortran_caller(void);
/* For the Fortran module. Whether a checkpoint has called the `flush` that runs on this thread. */
LANDFALL_API bool lf_is_flushing_for_checkpoint(void);
/** Each checkpoint first runs the hooks, on the caller's thread and in their order. One that
 * returns anything but 0 aborts the job, and no rank gets that checkpoint. A hook may make any call
 * but lf_checkpoint. `id` may be null. */
LANDFALL_API lf_status lf_before_checkpoint(lf_job* job, int (*hook)(void* context), void* context,
                                            uint64_t* id);
/** The hook is not started again. */
LANDFALL_API lf_status lf_remove_hook(lf_job* job, uint64_t id);
/* Only for the Fortran module. This thread's next checkpoint calls `flush` for Fortran's standard
 * output, and ignores the others. */
LANDFALL_API void lf_offer_fortran_calls(void (*write)(void*), void (*inquire)(void*),
                                         void (*flush)(void*));

/* ---- Teams ---- */

LANDFALL_API lf_team* lf_world(lf_job* job);
/** Null for a bad argument. */
LANDFALL_API lf_job* lf_team_job(const lf_team* team);
/** Collective. A rank that gives a negative colour gets a null team. */
LANDFALL_API lf_status lf_team_split(lf_team* team, int colour, int key, lf_team** part);
/** The team of `members`, given as ranks of `team` in their new order. Only they call, and none
 * waits. They make teams of the same members and `tag` in the same order. */
LANDFALL_API lf_status lf_team_subset(lf_team* team, const int* members, size_t count, uint64_t tag,
                                      lf_team** part);
/** Waits for no other rank. Null is allowed, the world is not. */
LANDFALL_API lf_status lf_team_free(lf_team* team);
/* These return -1 for a bad argument. */
LANDFALL_API int lf_team_rank(const lf_team* team);
LANDFALL_API int lf_team_size(const lf_team* team);
LANDFALL_API int lf_team_world_rank(const lf_team* team, int member);

/* ---- Collectives. They take any memory, and send and receive may overlap. What only the root uses
 * is ignored elsewhere. ---- */

/* No two families share a value, so a constant in the wrong place is an error. */
typedef int lf_pattern;
enum {
  LF_PATTERN_ALLTOALL = 100,
  LF_PATTERN_ALLTOALLV,
  LF_PATTERN_ALLGATHER,
  LF_PATTERN_ALLGATHERV,
  LF_PATTERN_SCATTER,
  LF_PATTERN_SCATTERV,
  LF_PATTERN_GATHER,
  LF_PATTERN_GATHERV,
  LF_PATTERN_BROADCAST
};
typedef int lf_scalar;
enum {
  LF_I8 = 200,
  LF_I16,
  LF_I32,
  LF_I64,
  LF_U8,
  LF_U16,
  LF_U32,
  LF_U64,
  LF_F32,
  LF_F64,
  /* They have only LF_MIN and LF_MAX, which give the lowest place of equal values. */
  LF_LOCATED_I64,
  LF_LOCATED_F64,
  /* They have only LF_SUM. */
  LF_COMPLEX_F32,
  LF_COMPLEX_F64
};
/** A value and where it is: a rank, or the index of a cell. */
typedef struct lf_located_i64 {
  int64_t value, place;
} lf_located_i64;
typedef struct lf_located_f64 {
  double value;
  int64_t place;
} lf_located_f64;
typedef int lf_reduction;
enum { LF_SUM = 300, LF_MIN, LF_MAX };

/** Where each member's block lies in a buffer, in elements. Each array has one entry a member. */
typedef struct lf_layout {
  const uint64_t* counts;
  const uint64_t* offsets; /**< Null: the blocks follow each other. */
} lf_layout;

/** Makes a buffer an array, whose last dimension runs fastest. Its elements, in that order, are
 * then what counts as the buffer. */
typedef struct lf_shape {
  size_t dimensions; /**< 0: the buffer is plain. */
  const uint64_t* extents;
  /** Null: the array has no gaps. They may be negative: the buffer starts at the lowest byte. */
  const int64_t* byte_strides;
  /** Each block is a box: the layout has, member by member, a count and an offset a dimension. */
  bool boxes;
} lf_shape;

/** The general form of the collectives that move blocks, with the sizes of both whole buffers. */
typedef struct lf_exchange {
  lf_pattern pattern;
  int root;
  const void* send;
  size_t send_bytes;
  void* receive;
  size_t receive_bytes;
  lf_layout send_layout;
  lf_layout receive_layout;
  size_t element_bytes; /**< The unit of the layouts. 0 means 1. */
  /** What the bytes mean, in up to 20 characters, such as "f64". Members that give different tags
   * get LF_MISMATCH. Null matches any. */
  const char* tag;
  lf_shape send_array;
  lf_shape receive_array;
} lf_exchange;

LANDFALL_API lf_status lf_barrier(lf_team* team);
LANDFALL_API lf_status lf_alltoall(lf_team* team, const void* send, void* receive,
                                   size_t block_bytes);
LANDFALL_API lf_status lf_allgather(lf_team* team, const void* send, void* receive,
                                    size_t block_bytes);
LANDFALL_API lf_status lf_scatter(lf_team* team, const void* send, void* receive,
                                  size_t block_bytes, int root);
LANDFALL_API lf_status lf_gather(lf_team* team, const void* send, void* receive, size_t block_bytes,
                                 int root);
LANDFALL_API lf_status lf_broadcast(lf_team* team, void* data, size_t bytes, int root);
LANDFALL_API lf_status lf_alltoallv(lf_team* team, const void* send, lf_layout from, void* receive,
                                    lf_layout into, size_t element_bytes);
LANDFALL_API lf_status lf_allgatherv(lf_team* team, const void* send, size_t count, void* receive,
                                     lf_layout into, size_t element_bytes);
LANDFALL_API lf_status lf_scatterv(lf_team* team, const void* send, lf_layout from, void* receive,
                                   size_t count, size_t element_bytes, int root);
LANDFALL_API lf_status lf_gatherv(lf_team* team, const void* send, size_t count, void* receive,
                                  lf_layout into, size_t element_bytes, int root);
/** In place. Every rank gets the same bits. */
LANDFALL_API lf_status lf_allreduce(lf_team* team, void* values, size_t count, lf_scalar type,
                                    lf_reduction reduction);
/** The same, for the elements of an array. */
LANDFALL_API lf_status lf_allreduce_array(lf_team* team, void* values, size_t bytes, lf_shape array,
                                          lf_scalar type, lf_reduction reduction);
LANDFALL_API lf_status lf_run(lf_team* team, const lf_exchange* exchange);

/* ---- Plans. Making one is collective. Its buffers must outlive its steps. ---- */

LANDFALL_API lf_status lf_plan_alltoall(lf_team* team, const void* send, void* receive,
                                        size_t block_bytes, lf_plan** plan);
LANDFALL_API lf_status lf_plan_allgather(lf_team* team, const void* send, void* receive,
                                         size_t block_bytes, lf_plan** plan);
LANDFALL_API lf_status lf_plan_alltoallv(lf_team* team, const void* send, lf_layout from,
                                         void* receive, lf_layout into, size_t element_bytes,
                                         lf_plan** plan);
LANDFALL_API lf_status lf_plan_exchange(lf_team* team, const lf_exchange* exchange, lf_plan** plan);
/** Gives up the receive area for the next step. Optional. */
LANDFALL_API lf_status lf_plan_release(lf_plan* plan);
/** Before lf_plan_start: the first count * done / all elements of each block in `send` are final,
 * rounded down, and may leave. A plan without `element_bytes` counts bytes. It needs
 * 0 <= done < all, and within a step the share never falls. Optional. */
LANDFALL_API lf_status lf_plan_ready(lf_plan* plan, int done, int all);
/** `send` must not change until the step is done. */
LANDFALL_API lf_status lf_plan_start(lf_plan* plan);
LANDFALL_API lf_status lf_plan_test(lf_plan* plan, bool* done);
LANDFALL_API lf_status lf_plan_wait(lf_plan* plan);
/** Waits for a started step. Null is allowed. */
LANDFALL_API lf_status lf_plan_free(lf_plan* plan);

/* ---- Grids. Each list has an entry for each dimension, of which the last runs fastest. Cells
 * count from 0. ---- */

enum { LF_MAX_DIMENSIONS = 4 };

/** Collective. Each member gives its own box, which is empty if a count is 0. If shapes differ or
 * boxes overlap, all get LF_MISMATCH. */
LANDFALL_API lf_status lf_decompose(lf_team* team, int dimensions, const int64_t* shape,
                                    const int64_t* first, const int64_t* count,
                                    lf_decomposition** grid);
/** Not collective. The product of `parts` is the team's size. For a 0, or for null, it chooses. */
LANDFALL_API lf_status lf_decompose_evenly(lf_team* team, int dimensions, const int64_t* shape,
                                           const int64_t* parts, lf_decomposition** grid);
LANDFALL_API lf_status lf_decomposition_box(const lf_decomposition* grid, int member,
                                            int64_t* first, int64_t* count);
/** Its plans and halos live on. Null is allowed. */
LANDFALL_API void lf_decomposition_free(lf_decomposition* grid);

/** As `layers`, for an array that has none, such as the tracers of a run without any. */
#define LF_NO_LAYERS INT64_MAX

/** An array that holds its rank's box, and has exactly the `bytes` for that. Any memory. */
typedef struct lf_grid_array {
  void* data;
  size_t bytes;
  size_t element_bytes;
  const char* tag;                    /**< As in an lf_exchange, but all members give the same. */
  int64_t margins[LF_MAX_DIMENSIONS]; /**< Cells before the box, and after it. */
  const int64_t* margins_after;       /**< Where those differ, or null. */
  int64_t layers;       /**< It holds so many such boxes, one after the other. 0 means 1. */
  const int64_t* order; /**< The dimensions from the slowest in memory to the fastest, or null. */
} lf_grid_array;

/** Collective. Each step copies the cells that both decompositions cover. */
LANDFALL_API lf_status lf_plan_transpose(const lf_decomposition* from, const lf_grid_array* source,
                                         const lf_decomposition* to,
                                         const lf_grid_array* destination, lf_plan** plan);

/** For checkpoints that restore on any number of ranks. */
typedef struct lf_named_array {
  const char* name; /**< Null for none, as in lf_checkpoint. */
  /** Over all ranks of the job. Null if the array is the same on all. Then only the `data`, `bytes`
   * and `tag` of `array` count. */
  const lf_decomposition* decomposition;
  lf_grid_array array;
  const lf_array_form* form; /**< Its extents, with any layers first and any margins, or null. */
} lf_named_array;

/** As lf_checkpoint and lf_restore. All ranks give the same names in the same order. */
LANDFALL_API lf_status lf_checkpoint_named(lf_job* job, uint64_t step, const lf_named_array* arrays,
                                           size_t count);
LANDFALL_API lf_status lf_restore_named(lf_job* job, uint64_t* step, const lf_named_array* arrays,
                                        size_t count, bool* restored);

typedef struct lf_halo_options {
  int64_t widths[LF_MAX_DIMENSIONS]; /**< The cells to fill before the box, and after it. */
  const int64_t* widths_after;       /**< Where those differ, or null. */
  bool periodic[LF_MAX_DIMENSIONS];
  bool without_corners;
} lf_halo_options;

/** Collective. Each step fills the arrays' margins, and waits only for the ranks that hold those
 * cells. Ranks agree on a fault only from the team's next collective. */
LANDFALL_API lf_status lf_plan_halo(const lf_decomposition* grid, const lf_grid_array* arrays,
                                    size_t count, const lf_halo_options* options, lf_halo** halo);
/** Later steps work on these arrays, which are stored as the first ones were. Not collective. */
LANDFALL_API lf_status lf_halo_use(lf_halo* halo, const lf_array* arrays, size_t count);
/** lf_halo_start and lf_halo_wait. */
LANDFALL_API lf_status lf_halo_run(lf_halo* halo);
/** Gives up the margins for the next step. Optional. */
LANDFALL_API lf_status lf_halo_release(lf_halo* halo);
/** The box may change as soon as it returns. The margins are the library's until the step is done.
 */
LANDFALL_API lf_status lf_halo_start(lf_halo* halo);
LANDFALL_API lf_status lf_halo_test(lf_halo* halo, bool* done);
LANDFALL_API lf_status lf_halo_wait(lf_halo* halo);
/** Waits for a started step, and frees the halo even if that fails. Null is allowed. */
LANDFALL_API lf_status lf_halo_free(lf_halo* halo);

/* ---- One-sided calls. They name a place on the target, a world rank, by the address of the same
 * place in the caller's own symmetric memory. ---- */

typedef int lf_signal;
enum { LF_SIGNAL_SET = 400, LF_SIGNAL_ADD };
typedef int lf_compare;
enum { LF_EQUAL = 500, LF_NOT_EQUAL, LF_GREATER, LF_AT_LEAST, LF_LESS, LF_AT_MOST };

/** Returns when `source` can be reused. Nothing has landed yet. */
LANDFALL_API lf_status lf_put(lf_job* job, void* destination, const void* source, size_t bytes,
                              int target);
/** The signal changes after this put and all earlier ones to `target` are visible. */
LANDFALL_API lf_status lf_put_signal(lf_job* job, void* destination, const void* source,
                                     size_t bytes, uint64_t* signal, uint64_t value, lf_signal how,
                                     int target);
LANDFALL_API lf_status lf_get(lf_job* job, void* destination, const void* source, size_t bytes,
                              int target);

/** Names a started put or get. 0 is one that is done. */
typedef uint64_t lf_transfer;

/* These wait only for room in this rank's queue. They use symmetric and private memory in place,
 * and stage other memory. The local buffer is the library's until the transfer is done: a put's
 * source may then be reused, and a get's bytes are there. After a flush of its target or a
 * collective it is done, so `transfer` may be null. */
LANDFALL_API lf_status lf_start_put(lf_job* job, void* destination, const void* source,
                                    size_t bytes, int target, lf_transfer* transfer);
LANDFALL_API lf_status lf_start_put_signal(lf_job* job, void* destination, const void* source,
                                           size_t bytes, uint64_t* signal, uint64_t value,
                                           lf_signal how, int target, lf_transfer* transfer);
LANDFALL_API lf_status lf_start_get(lf_job* job, void* destination, const void* source,
                                    size_t bytes, int target, lf_transfer* transfer);
LANDFALL_API lf_status lf_transfer_test(lf_job* job, lf_transfer transfer, bool* done);
LANDFALL_API lf_status lf_transfer_wait(lf_job* job, lf_transfer transfer);

/** Does not wait. Earlier operations on `target` take effect there before later ones. */
LANDFALL_API lf_status lf_fence(lf_job* job, int target);
LANDFALL_API lf_status lf_fence_all(lf_job* job);
/** Returns when all earlier operations on `target` have landed. */
LANDFALL_API lf_status lf_flush(lf_job* job, int target);
LANDFALL_API lf_status lf_flush_all(lf_job* job);

/* These sleep until `*word compare value` holds. `seen`, which may be null, gets that word. */
LANDFALL_API lf_status lf_wait_until(lf_job* job, const uint64_t* word, lf_compare compare,
                                     uint64_t value, uint64_t* seen);
LANDFALL_API lf_status lf_wait_until_i32(lf_job* job, const int32_t* word, lf_compare compare,
                                         int32_t value, int32_t* seen);
LANDFALL_API lf_status lf_wait_until_i64(lf_job* job, const int64_t* word, lf_compare compare,
                                         int64_t value, int64_t* seen);

/* These wait for the word's `old` value. When `old` is null they return at once, like a put. */
LANDFALL_API lf_status lf_atomic_add_i32(lf_job* job, int32_t* word, int32_t value, int target,
                                         int32_t* old);
LANDFALL_API lf_status lf_atomic_add_i64(lf_job* job, int64_t* word, int64_t value, int target,
                                         int64_t* old);
LANDFALL_API lf_status lf_atomic_swap_i32(lf_job* job, int32_t* word, int32_t value, int target,
                                          int32_t* old);
LANDFALL_API lf_status lf_atomic_swap_i64(lf_job* job, int64_t* word, int64_t value, int target,
                                          int64_t* old);
LANDFALL_API lf_status lf_atomic_compare_swap_i32(lf_job* job, int32_t* word, int32_t expected,
                                                  int32_t value, int target, int32_t* old);
LANDFALL_API lf_status lf_atomic_compare_swap_i64(lf_job* job, int64_t* word, int64_t expected,
                                                  int64_t value, int target, int64_t* old);

/* ---- Insight ---- */

/** Totals of this node's engine and ranks since start-up. */
typedef struct lf_counters {
  uint64_t datagrams, udp_bytes, resent, duplicates, reordered, rejected, control_messages;
} lf_counters;

/** Where the time of a step went, as this rank saw it. */
typedef struct lf_step_report {
  uint64_t step; /**< 0: none yet. */
  int64_t ready_ns, transfer_ns, commit_ns;
  int last_rank; /**< The world rank that came last. */
} lf_step_report;

LANDFALL_API lf_status lf_get_counters(const lf_job* job, lf_counters* counters);
LANDFALL_API lf_status lf_get_last_step(const lf_job* job, lf_step_report* report);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*) */

#endif
