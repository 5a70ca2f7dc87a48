/* Every rank sends one number to every rank.
 *   cc alltoall.c $(pkg-config --cflags --libs landfall) -o alltoall
 *   landfall run --nodes 2 --ranks-per-node 2 -- ./alltoall */
#include <landfall/landfall.h>
#include <stdio.h>
#include <stdlib.h>

static void require(bool success) {
  if (success) return;
  fprintf(stderr, "%s\n", lf_last_error()->message);
  exit(1);
}

int main(void) {
  lf_job* job = NULL;
  require(lf_join(&job) == LF_OK);
  const int rank = lf_rank(job);
  const int ranks = lf_size(job);

  int* send = lf_allocate(job, ranks, sizeof *send);
  int* receive = lf_allocate(job, ranks, sizeof *receive);
  require(send != NULL && receive != NULL);

  for (int target = 0; target < ranks; ++target) send[target] = rank * ranks + target;
  require(lf_alltoall(lf_world(job), send, receive, sizeof *send) == LF_OK);

  int32_t wrong = 0;
  for (int source = 0; source < ranks; ++source) wrong += receive[source] != source * ranks + rank;
  require(lf_allreduce(lf_world(job), &wrong, 1, LF_I32, LF_SUM) == LF_OK);
  if (rank == 0) printf("%d ranks, %d wrong\n", ranks, wrong);

  require(lf_leave(job) == LF_OK);
  return wrong != 0;
}
