#ifndef LANDFALL_TESTS_C_CASES_H
#define LANDFALL_TESTS_C_CASES_H

#include "landfall/landfall.h"

enum { kRanks = 5 };

/* These end the process if the condition or the call's outcome is another. */
#define CHECK(condition) ((condition) ? (void)0 : fail(#condition, __FILE__, __LINE__))
#define OK(call) CHECK((call) == LF_OK)
#define FAILS(call, status, words) CHECK((call) == (status) && last_error_is(status, words))

__attribute__((noreturn)) void fail(const char* text, const char* file, int line);
bool last_error_is(lf_status status, const char* words);

void test_identity(lf_job* job);
void test_even_collectives(lf_job* job);
void test_uneven_collectives(lf_job* job);
void test_arrays(lf_job* job);
void test_allreduce(lf_job* job);
void test_plans(lf_job* job);
void test_grids(lf_job* job);
void test_teams(lf_job* job);
void test_insight(lf_job* job);
void test_put_and_get(lf_job* job);
void test_atomics(lf_job* job);
void test_misuse(lf_job* job);
void test_mismatch(lf_job* job);
void test_abort(lf_job* job);
void test_bad_bootstrap(lf_job* job);
void test_error_at_exit(lf_job* job);
void test_root_only_arrays(lf_job* job);

#endif
