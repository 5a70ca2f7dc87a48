/* The model of test_campaign.py. It works in shifts, handles SIGTERM as the manual advises, appends
   to a series, shifts a log, writes a file in place, and writes its result in three parts after
   leaving. At each moment it looks for a trap. */

#include <fcntl.h>
#include <landfall/landfall.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kSteps = 12, kShift = 5 };

static volatile sig_atomic_t is_told = 0;
static FILE* result = NULL;

static void note_signal(int number) { is_told = number != 0; }

static void check(lf_status status) {
  if (status == LF_OK) return;
  fprintf(stderr, "error: %s\n", lf_last_error()->message);
  exit(1);
}

/* A rank that finds the file trap.MOMENT.RANK waits for its fault, or until SIGTERM has reached it.
 */
static void pass(const char* moment) {
  char* trap = NULL;
  char* caught = NULL;
  if (asprintf(&trap, "trap.%s.%s", moment, getenv("LANDFALL_RANK")) < 0 ||
      asprintf(&caught, "caught.%d", getpid()) < 0)
    abort();
  for (rename(trap, caught); access(caught, F_OK) == 0 && !is_told;) usleep(10000);
  free(trap);
  free(caught);
}

static int pass_checkpoint(void* step) {
  if (*(uint64_t*)step % kShift == 2) pass("checkpoint");
  return 0;
}

static void end_result(void) {
  if (result == NULL) return;
  pass("exit");
  fputs("end\n", result);
}

static void write_result(uint64_t sum) {
  char* name = NULL;
  if (asprintf(&name, "result.%s", getenv("LANDFALL_RANK")) < 0) abort();
  FILE* file = fopen(name, "w");
  if (file == NULL) abort();
  free(name);
  fputs("sum ", file);
  fflush(file);
  pass("result");
  fprintf(file, "%lu ", sum);
  result = file;
}

/* Odd ranks write through a buffer that ends within a line. */
static FILE* open_series(lf_job* job) {
  static char buffer[5];
  char* name = NULL;
  if (asprintf(&name, "series.%d", lf_rank(job)) < 0) abort();
  FILE* series = fopen(name, "a");
  if (series == NULL) abort();
  free(name);
  if (lf_rank(job) % 2 == 1) setvbuf(series, buffer, _IOFBF, sizeof buffer);
  check(lf_register_output(job, series));
  return series;
}

/* Appends to log.RANK. At a month's end that becomes log.RANK.1, which becomes log.RANK.2. */
static void write_log(lf_job* job, uint64_t step, uint64_t sum, bool ends_month) {
  static FILE* log = NULL;
  char* names[3];
  for (int age = 0; age < 3; ++age) {
    if (asprintf(&names[age], age == 0 ? "log.%d" : "log.%d.%d", lf_rank(job), age) < 0) abort();
  }
  if (log == NULL) check(lf_register_output(job, log = fopen(names[0], "a")));
  fprintf(log, "step %lu sum %lu\n", step, sum);
  if (ends_month) {
    if (fclose(log) != 0) abort();
    log = NULL;
    if (access(names[1], F_OK) == 0) check(lf_rename_output(job, names[1], names[2]));
    check(lf_rename_output(job, names[0], names[1]));
  }
  for (int age = 0; age < 3; ++age) free(names[age]);
}

static int flush_stream(void* stream) { return fflush(stream); }

/* Puts the sum at its step's place in placed.RANK. */
static void write_in_place(lf_job* job, uint64_t step, uint64_t sum) {
  static FILE* placed = NULL;
  if (placed == NULL) {
    char* name = NULL;
    if (asprintf(&name, "placed.%d", lf_rank(job)) < 0) abort();
    placed = fdopen(open(name, O_WRONLY | O_CREAT, 0666), "w");
    check(lf_register_uncut_output(job, name, flush_stream, placed));
    free(name);
  }
  if (fseek(placed, (long)(step - 1) * 21, SEEK_SET) != 0) abort();
  fprintf(placed, "%20lu\n", sum);
}

void write_unit(lf_job* job, uint64_t step, uint64_t sum, bool ends_month);

int main(void) {
  signal(SIGTERM, note_signal);
  atexit(end_result);
  lf_job* job = NULL;
  uint64_t step = 0;
  uint64_t sum = 0;
  const lf_array state = {&sum, sizeof sum};
  pass("join");
  check(lf_join(&job));
  check(lf_before_checkpoint(job, pass_checkpoint, &step, NULL));
  const bool speaks = lf_rank(job) == 0;
  FILE* series = lf_rank(job) == 0 ? open_series(job) : NULL;
  pass("restore");
  check(lf_restore(job, &step, &state, 1, NULL));
  if (series == NULL) series = open_series(job);
  if (speaks) fprintf(stderr, "restored %lu\n", step);
  for (int32_t stops = 0; step < kSteps && !stops;) {
    if (++step % kShift == 4) pass("step");
    sum += step;
    check(lf_allreduce(lf_world(job), &sum, 1, LF_U64, LF_SUM));
    if (speaks) printf("step %lu sum %lu\n", step, sum);
    fprintf(series, "step %lu sum %lu\n", step, sum);
    const bool ends_month = step % kShift == 2; /* So the trap in the checkpoint comes next. */
    write_log(job, step, sum, ends_month);
    write_in_place(job, step, sum);
#ifdef HAS_UNIT
    write_unit(job, step, sum, ends_month);
#endif
    stops = is_told || step % kShift == 0;
    check(lf_allreduce(lf_world(job), &stops, 1, LF_I32, LF_MAX));
    check(lf_checkpoint(job, step, &state, 1));
    if (speaks) fprintf(stderr, "confirmed %lu\n", step);
  }
  if (step < kSteps) check(lf_mark_unfinished(job));
  pass("leave");
  check(lf_leave(job));
  if (step == kSteps) write_result(sum);
  return 0;
}
