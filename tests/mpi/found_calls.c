/* Checks that a program finds just the calls that its MPI has, by weak symbol and by dlsym. Each
 * MPI lacks some of these. It is built as a program, and as a plugin that brings MPI with it. */

#define _GNU_SOURCE /* NOLINT(bugprone-reserved-identifier) */
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>

#define PROBED(X)               \
  X(MPI_Isend_c)                \
  X(PMPI_Irecv_c)               \
  X(MPI_Isendrecv)              \
  X(MPI_Alltoall_c)             \
  X(MPI_Gather_init)            \
  X(MPIX_Gather_init)           \
  X(MPI_Request_get_status_all) \
  X(MPI_Comm_create_from_group) \
  X(MPI_Wait)

#define DECLARE(name) int name(void) __attribute__((weak));
PROBED(DECLARE)
int MPI_Init(int* argc, char*** argv);
int MPI_Finalize(void);
int PMPI_Initialized(int* started);

static int differs(const char* name, int is_bound) {
  Dl_info library;
  dladdr(dlsym(RTLD_DEFAULT, "PMPI_Comm_rank"), &library);
  const int exists = dlsym(dlopen(library.dli_fname, RTLD_LAZY | RTLD_NOLOAD), name) != NULL;
  const int is_found = dlsym(RTLD_DEFAULT, name) != NULL;
  if (is_bound == exists && is_found == exists) return 0;
  printf("%s: in MPI %d, by weak symbol %d, by dlsym %d\n", name, exists, is_bound, is_found);
  return 1;
}

static int differences(void) {
  int count = 0;
#define COMPARE(name) count += differs(#name, (name) != NULL);
  PROBED(COMPARE)
  return count;
}

void run(void) {
  int started = 0;
  PMPI_Initialized(&started); /* Only MPI has this one, so the linker keeps it. */
  int wrong = differences();
  MPI_Init(NULL, NULL);
  wrong += differences();
  MPI_Finalize();
  printf("%d wrong\n", wrong);
  if (wrong != 0) abort();
}

int main(void) { run(); }
