/* What may happen to a program during and just after MPI_Init. $AROUND_INIT names the case. */
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* As a threadprivate array of OpenMP. glibc takes it out of each new thread's stack. */
_Thread_local char scratch[3 << 20];

static bool is_case(const char* name) {
  const char* chosen = getenv("AROUND_INIT");
  return chosen != NULL && strcmp(chosen, name) == 0;
}

/* The library first tests its copy of the world. This feigns a suspension there. */
/* NOLINTNEXTLINE(readability-identifier-naming) */
int PMPI_Test(MPI_Request* request, int* flag, MPI_Status* status) {
  static bool has_slept = false;
  if (is_case("suspension") && !has_slept) {
    has_slept = true;
    sleep(6);
    puts("resumed");
    *flag = 0;
    return MPI_SUCCESS;
  }
  int (*test)(MPI_Request*, int*, MPI_Status*) = NULL;
  *(void**)&test = dlsym(RTLD_NEXT, "PMPI_Test");
  return test(request, flag, status);
}

static void* use_stack(void* nothing) {
  volatile char frame[128 << 10];
  for (size_t at = sizeof frame; at > 0; at -= 512) frame[at - 1] = 1;
  return nothing;
}

/* The main thread may be in setenv at any time after MPI_Init. */
char* getenv(const char* name) {
  if (gettid() != getpid() && strstr(name, "LANDFALL_") == name) abort();
  return secure_getenv(name);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (is_case("stack")) {
    pthread_t thread; /* Of the default size, as the library's are. */
    if (pthread_create(&thread, NULL, use_stack, NULL) != 0) return 1;
    pthread_join(thread, NULL);
  }
  MPI_Finalize();
  if (!is_case("suspension")) puts("finished");
}
