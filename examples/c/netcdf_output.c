/* A model whose NetCDF file has each record once and right, whatever is killed:
 *
 *   cc netcdf_output.c $(pkg-config --cflags --libs landfall netcdf)
 *   landfall run --nodes 3 --max-restarts 1 -- ./a.out
 *
 * Such a file cannot be cut back. Instead each record's place follows from its step, so that a
 * restart writes it there again. The format is classic: a kill can destroy a NetCDF-4 file.
 */
#include <err.h>
#include <landfall/landfall.h>
#include <netcdf.h>
#include <stdlib.h>

enum { CELLS = 2000, STEPS = 60, STEPS_PER_RECORD = 3, STEPS_PER_CHECKPOINT = 10 };
static const char* const kPath = "sea.nc";

static void check(lf_status status) {
  if (status != LF_OK) errx(1, "%s", lf_last_error()->message);
}

static void check_nc(int status) {
  if (status != NC_NOERR) errx(1, "%s: %s", kPath, nc_strerror(status));
}

static int create_file(size_t cells) {
  int file = 0;
  int dimensions[2];
  int variable = 0;
  check_nc(nc_create(kPath, NC_CLOBBER | NC_64BIT_DATA, &file));
  check_nc(nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
  check_nc(nc_def_dim(file, "cell", cells, &dimensions[1]));
  check_nc(nc_def_var(file, "time", NC_DOUBLE, 1, dimensions, &variable));
  check_nc(nc_def_var(file, "heat", NC_DOUBLE, 2, dimensions, &variable));
  check_nc(nc_enddef(file));
  return file;
}

static void write_record(int file, uint64_t step, const double* heat, size_t cells) {
  /* Not the file's count of records, which may be ahead of the checkpoint. */
  const size_t start[] = {step / STEPS_PER_RECORD - 1, 0};
  const size_t count[] = {1, cells};
  const double time = (double)step;
  int variable = 0;
  check_nc(nc_inq_varid(file, "time", &variable));
  check_nc(nc_put_vara_double(file, variable, start, count, &time));
  check_nc(nc_inq_varid(file, "heat", &variable));
  check_nc(nc_put_vara_double(file, variable, start, count, heat));
}

static int sync_file(void* file) { return nc_sync(*(int*)file); }

int main(void) {
  lf_job* job = NULL;
  check(lf_join(&job));
  const bool writes = lf_rank(job) == 0;
  const size_t all_cells = (size_t)CELLS * (size_t)lf_size(job);
  double* all_heat = calloc(all_cells, sizeof *all_heat);
  if (all_heat == NULL) err(1, "calloc");

  static double heat[CELLS];
  const lf_array state = {heat, sizeof heat};
  uint64_t step = 0;
  bool is_restored = false;
  check(lf_restore(job, &step, &state, 1, &is_restored));

  int file = 0;
  if (writes) {
    /* Whether the file exists says nothing: a kill may have left half a header. */
    if (is_restored) check_nc(nc_open(kPath, NC_WRITE, &file));
    if (!is_restored) file = create_file(all_cells);
    check(lf_register_uncut_output(job, kPath, sync_file, &file));
  }

  while (step < STEPS) {
    ++step;
    for (int cell = 0; cell < CELLS; ++cell) heat[cell] += cell + CELLS * lf_rank(job);
    if (step % STEPS_PER_RECORD == 0) {
      check(lf_gather(lf_world(job), heat, all_heat, sizeof heat, 0));
      if (writes) write_record(file, step, all_heat, all_cells);
    }
    if (step % STEPS_PER_CHECKPOINT == 0) check(lf_checkpoint(job, step, &state, 1));
  }

  if (writes) check_nc(nc_close(file));
  free(all_heat);
  check(lf_leave(job));
  return 0;
}
