/* Runs the named case on every rank of a job of kRanks. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cases.h"

static const struct {
  const char* name;
  void (*run)(lf_job* job);
  lf_status on_leaving;
} kCases[] = {
    {"identity", test_identity, LF_OK},
    {"even_collectives", test_even_collectives, LF_OK},
    {"arrays", test_arrays, LF_OK},
    {"uneven_collectives", test_uneven_collectives, LF_OK},
    {"allreduce", test_allreduce, LF_OK},
    {"plans", test_plans, LF_OK},
    {"grids", test_grids, LF_OK},
    {"teams", test_teams, LF_OK},
    {"insight", test_insight, LF_OK},
    {"put_and_get", test_put_and_get, LF_OK},
    {"atomics", test_atomics, LF_OK},
    {"misuse", test_misuse, LF_OK},
    {"mismatch", test_mismatch, LF_OK},
    {"abort", test_abort, LF_RANK_ABORTED},
    {"error_at_exit", test_error_at_exit, LF_OK},
    {"root_only_arrays", test_root_only_arrays, LF_OK},
    {"bad_bootstrap", test_bad_bootstrap, LF_OK},
};

void fail(const char* text, const char* file, int line) {
  fprintf(stderr, "%s:%d: not true: %s\n  last error: %s\n", file, line, text,
          lf_last_error()->message);
  _Exit(1);
}

bool last_error_is(lf_status status, const char* words) {
  return lf_last_error()->status == status && strstr(lf_last_error()->message, words) != NULL;
}

int main(int argc, char** argv) {
  for (size_t i = 0; argc == 2 && i < sizeof kCases / sizeof *kCases; ++i) {
    if (strcmp(argv[1], kCases[i].name) != 0) continue;
    lf_job* job = NULL;
    OK(lf_join(&job));
    CHECK(lf_size(job) == kRanks);
    kCases[i].run(job);
    CHECK(lf_leave(job) == kCases[i].on_leaving);
    puts("passed");
    return 0;
  }
  fprintf(stderr, "usage: %s CASE\n", argv[0]);
  return 2;
}
