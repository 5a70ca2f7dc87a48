/* All ranks append to one file through MPI-IO, by the recipe of docs/output.md. In the first
   attempt, the last rank is killed after the step that the argument names. With a second
   argument each rank is a job, with a folder and a file of its own. */

#include <landfall/mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int sync_file(void* file) { return MPI_File_sync(*(MPI_File*)file); }

static int do_nothing(void* file) { return file == NULL; }

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  lf_job* job = NULL;
  uint64_t step = 0;
  MPI_File file = MPI_FILE_NULL;
  MPI_Comm model = MPI_COMM_WORLD;
  const char* path = "floats";
  if (argc > 2) {
    int part = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &part);
    model = MPI_COMM_SELF;
    path = part == 0 ? "ocean" : "ice";
    /* NOLINTNEXTLINE(concurrency-mt-unsafe) */
    setenv("LANDFALL_CHECKPOINT_DIR", part == 0 ? "ocean.saved" : "ice.saved", 1);
  }
  if (lf_join_mpi(model, &job) || lf_restore(job, &step, NULL, 0, NULL) ||
      MPI_File_open(model, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) ||
      lf_before_checkpoint(job, sync_file, &file, NULL))
    return 1;
  const int rank = lf_rank(job);
  if (rank == 0 ? lf_register_output_path(job, path, do_nothing, NULL, &file)
                : lf_waive_output(job, path))
    return 1;
  MPI_Offset end = 0;
  MPI_File_get_size(file, &end);
  MPI_Barrier(MPI_COMM_WORLD);
  const char* const restarts = getenv("LANDFALL_RESTARTS"); /* NOLINT(concurrency-mt-unsafe) */
  const bool dies = rank == lf_size(job) - 1 && restarts != NULL && strcmp(restarts, "0") == 0;
  for (; step < 30; end += 8L * lf_size(job)) {
    char record[32];
    snprintf(record, sizeof record, "%3d %3d\n", (int)++step, rank);
    MPI_File_write_at_all(file, end + 8L * rank, record, 8, MPI_CHAR, MPI_STATUS_IGNORE);
    if (dies && step == strtoull(argv[1], NULL, 10)) raise(SIGKILL);
    if (step % 10 == 0 && lf_checkpoint(job, step, NULL, 0)) return 1;
  }
  return MPI_File_close(&file) || lf_leave(job) || MPI_Finalize();
}
