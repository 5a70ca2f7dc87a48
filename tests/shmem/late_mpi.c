/* A module that brings liblandfall_mpi with it. Its constructor probes for a call of MPI 4. */
#include <mpi.h>
#include <stdio.h>

#if MPI_VERSION < 4
int MPI_Isendrecv(void);
#endif
#pragma weak MPI_Isendrecv

__attribute__((constructor)) static void probe(void) {
  int version = 0;
  int minor = 0;
  const int is_offered = MPI_Isendrecv != NULL;
  MPI_Get_version(&version, &minor);
  puts(is_offered == (version >= 4) ? "the probe is right" : "the probe is wrong");
}
