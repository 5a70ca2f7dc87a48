#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cases.h"

int me, pes, left, right;

enum { kMaxCases = 200 };
static struct {
  const char* name;
  void (*body)(void);
} cases[kMaxCases];
static int case_count;

void add_case(const char* name, void (*body)(void)) {
  EXPECT(case_count < kMaxCases);
  cases[case_count].name = name;
  cases[case_count++].body = body;
}

void start(void) {
  shmem_init();
  me = shmem_my_pe();
  pes = shmem_n_pes();
  left = (me + pes - 1) % pes;
  right = (me + 1) % pes;
}

void expect(int holds, const char* text, const char* file, int line) {
  if (holds) return;
  fprintf(stderr, "%s:%d: PE %d expected %s\n", file, line, me, text);
  abort();
}

int main(int argc, char** argv) {
  for (int i = 0; argc == 2 && i < case_count; i++) {
    if (strcmp(argv[1], cases[i].name) != 0) continue;
    cases[i].body();
    return 0;
  }
  fprintf(stderr, "usage: %s CASE\n", argv[0]);
  return 2;
}
