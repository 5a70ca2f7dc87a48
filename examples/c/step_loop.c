/* The loop of `landfall bench alltoall` through the C API: fresh contents in every step, the
 * blocking call timed, every byte checked. A step's time is that of its slowest rank.
 *   landfall run --nodes 4 --ranks-per-node 8 -- c_step_loop BLOCK_BYTES STEPS */
#include <landfall/landfall.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { kWarmupSteps = 5 };

static void require(bool success) {
  if (success) return;
  fprintf(stderr, "%s\n", lf_last_error()->message);
  exit(1);
}

static double milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e3 + (double)now.tv_nsec * 1e-6;
}

/* A number that no other word of any step holds. */
static uint64_t word_at(uint64_t step, uint64_t source, uint64_t target, uint64_t index,
                        uint64_t ranks, uint64_t words) {
  return (((step + 1) * ranks + source) * ranks + target) * words + index;
}

static int by_value(const void* left, const void* right) {
  const double difference = *(const double*)left - *(const double*)right;
  return (difference > 0) - (difference < 0);
}

/* Fills `times`, and returns how many wrong blocks this rank received. */
static int64_t run_steps(lf_job* job, long words, long steps, double* times) {
  lf_team* world = lf_world(job);
  const int rank = lf_rank(job);
  const int ranks = lf_size(job);
  uint64_t* send = lf_allocate(job, ranks, words * sizeof *send);
  uint64_t* receive = lf_allocate(job, ranks, words * sizeof *receive);
  require(send != NULL && receive != NULL);

  int64_t wrong = 0;
  for (long step = 0; step < steps; ++step) {
    for (int peer = 0; peer < ranks; ++peer) {
      for (long i = 0; i < words; ++i) {
        send[peer * words + i] = word_at(step, rank, peer, i, ranks, words);
      }
    }
    require(lf_barrier(world) == LF_OK);
    const double start = milliseconds();
    require(lf_alltoall(world, send, receive, words * sizeof *send) == LF_OK);
    times[step] = milliseconds() - start;
    require(lf_barrier(world) == LF_OK); /* Checking must not slow a rank that is still timed. */
    for (int peer = 0; peer < ranks; ++peer) {
      bool differs = false;
      for (long i = 0; i < words; ++i) {
        differs |= receive[peer * words + i] != word_at(step, peer, rank, i, ranks, words);
      }
      wrong += differs;
    }
  }
  return wrong;
}

static long whole_number(const char* text) {
  char* end = NULL;
  const long number = strtol(text, &end, 10);
  return *end == '\0' && number <= INT32_MAX ? number : 0;
}

int main(int argc, char** argv) {
  const long block_bytes = argc == 3 ? whole_number(argv[1]) : 0;
  const long steps = argc == 3 ? whole_number(argv[2]) : 0;
  if (block_bytes <= 0 || block_bytes % 8 != 0 || steps <= 0) {
    fprintf(stderr, "usage: %s BLOCK_BYTES STEPS, where the bytes are a multiple of 8\n", argv[0]);
    return 2;
  }
  lf_job* job = NULL;
  require(lf_join(&job) == LF_OK);
  double* times = lf_allocate_private(job, kWarmupSteps + steps, sizeof *times);
  require(times != NULL);
  int64_t wrong = run_steps(job, block_bytes / 8, kWarmupSteps + steps, times);

  times += kWarmupSteps;
  require(lf_allreduce(lf_world(job), times, steps, LF_F64, LF_MAX) == LF_OK);
  require(lf_allreduce(lf_world(job), &wrong, 1, LF_I64, LF_SUM) == LF_OK);
  qsort(times, steps, sizeof *times, by_value);
  if (lf_rank(job) == 0) {
    printf("{\"p50_ms\":%.3f,\"p99_ms\":%.3f,\"wrong_blocks\":%ld}\n", times[(steps - 1) / 2],
           times[steps - 1 - steps / 100], (long)wrong);
  }
  require(lf_leave(job) == LF_OK);
  return wrong != 0;
}
