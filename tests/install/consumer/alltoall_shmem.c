#include <shmem.h>
#include <shmemx.h>
#include <stdio.h>

int main(void) {
  shmem_init();
  const int rank = shmem_my_pe();
  const int ranks = shmem_n_pes();
  int* send = shmem_calloc(ranks, sizeof *send);
  int* receive = shmem_calloc(ranks, sizeof *receive);
  for (int peer = 0; peer < ranks; ++peer) send[peer] = rank * ranks + peer;
  shmem_barrier_all();
  shmem_int_alltoall(SHMEM_TEAM_WORLD, receive, send, 1);

  int wrong = 0;
  for (int peer = 0; peer < ranks; ++peer) wrong += receive[peer] != peer * ranks + rank;
  if (rank == 0) printf("%d ranks, %d wrong\n", ranks, wrong);
  shmem_finalize();
  return wrong != 0;
}
