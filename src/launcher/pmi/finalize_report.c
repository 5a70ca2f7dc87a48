/* Every rank of `landfall run` has this preloaded. It tells landfall-pmi when MPI_Finalize has
 * returned, which MPICH 5 itself does only at exit. See journal/late-finalize.md.
 *
 * It is linked to no C library, so that it loads beside any. */

#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "landfall/export.h"

typedef int Finalize(void);

static int finalize(const char* name);

/* NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier): others chose them. */
LANDFALL_API int MPI_Finalize(void) { return finalize("MPI_Finalize"); }
LANDFALL_API int PMPI_Finalize(void) { return finalize("PMPI_Finalize"); }
/* GCC's ASan refuses any library before its own. This one defines none of the calls that it takes.
 */
LANDFALL_API const char* __asan_default_options(void) { return "verify_asan_link_order=0"; }
/* NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier) */

struct Search {
  int skips;
  const char* path;
};

static int find_library(struct dl_phdr_info* library, size_t size, void* data) {
  (void)size;
  struct Search* search = data;
  search->path = library->dlpi_name;
  return search->skips-- == 0;
}

/* A plugin, as mpi4py is, may have loaded MPI for itself alone. */
static Finalize* find_next(const char* name) {
  Finalize* next = (Finalize*)dlsym(RTLD_NEXT, name);
  for (int index = 1; !next; ++index) {
    struct Search search = {index, NULL};
    if (!dl_iterate_phdr(find_library, &search)) break;
    void* library = dlopen(search.path, RTLD_LAZY | RTLD_NOLOAD);
    if (!library) continue;
    if (dlsym(library, "PMPI_Init")) next = (Finalize*)dlsym(library, name);
    dlclose(library);
  }
  return next;
}

/* It waits for the server to hang up, so that the launcher knows before the rank can end. */
static void report(void) {
  const char* server = getenv("PMI_PORT");
  const char* rank = getenv("PMI_ID");
  const char* host = "127.0.0.1:";
  if (!server || !rank || strncmp(server, host, strlen(host)) != 0) return;
  const struct sockaddr_in address = {.sin_family = AF_INET,
                                      .sin_port = htons(atoi(server + strlen(host))),
                                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  char line[64];
  const int length = snprintf(line, sizeof line, "cmd=finalized pmiid=%d\n", atoi(rank));
  const int call = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (connect(call, (const struct sockaddr*)&address, sizeof address) == 0 &&
      send(call, line, length, MSG_NOSIGNAL) == length) {
    while (recv(call, line, 1, 0) < 0 && errno == EINTR) continue;
  }
  close(call);
}

static int finalize(const char* name) {
  Finalize* next = find_next(name);
  const int status = next ? next() : 1;
  if (status == 0) report();
  return status;
}
