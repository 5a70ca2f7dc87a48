/* Each CASE is the whole program of one job. `shmem_cases NAME` runs it on every PE. */
#ifndef LANDFALL_TESTS_SHMEM_CASES_H
#define LANDFALL_TESTS_SHMEM_CASES_H

#include <shmemx.h>

extern int me, pes, left, right; /* Set by start(). The neighbours are those in a ring. */

void start(void);
void add_case(const char* name, void (*body)(void));
void expect(int holds, const char* text, const char* file, int line);

#define EXPECT(condition) expect((condition) != 0, #condition, __FILE__, __LINE__)

/* Runs before shmem_init. It calls start() itself. */
#define RAW_CASE(name)                                                                 \
  static void name(void);                                                              \
  __attribute__((constructor)) static void add_##name(void) { add_case(#name, name); } \
  static void name(void)

#define CASE(name)               \
  static void name##_body(void); \
  RAW_CASE(name) {               \
    start();                     \
    name##_body();               \
    shmem_finalize();            \
  }                              \
  static void name##_body(void)

#endif
