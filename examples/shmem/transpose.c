/* Transposes a matrix that is spread over the PEs by rows, with one all-to-all, and checks it.
 *
 *   cc transpose.c $(pkg-config --cflags --libs landfall-shmem) -o transpose
 *   landfall run --nodes 2 --ranks-per-node 4 -- ./transpose
 */
#include <shmem.h>
#include <stdio.h>

static const long kRows = 32; /* Of each PE. */

static long element(long row, long column) { return row * 1000000 + column; }

int main(void) {
  shmem_init();
  const long me = shmem_my_pe();
  const long order = (long)shmem_n_pes() * kRows;
  long* send = shmem_malloc(order * kRows * sizeof(long));
  long* receive = shmem_malloc(order * kRows * sizeof(long));
  if (send == NULL || receive == NULL) shmem_global_exit(1);

  /* Column by column, so that each PE's share is one block. */
  for (long column = 0; column < order; column++) {
    for (long row = 0; row < kRows; row++) {
      send[column * kRows + row] = element(me * kRows + row, column);
    }
  }
  shmem_long_alltoall(SHMEM_TEAM_WORLD, receive, send, kRows * kRows);

  static long wrong;
  for (long row = 0; row < kRows; row++) {
    for (long column = 0; column < order; column++) {
      const long transposed = receive[(column / kRows * kRows + row) * kRows + column % kRows];
      wrong += transposed != element(column, me * kRows + row);
    }
  }
  shmem_long_sum_reduce(SHMEM_TEAM_WORLD, &wrong, &wrong, 1);
  if (me == 0) printf("transposed %ld x %ld, %ld wrong\n", order, order, wrong);

  shmem_free(receive);
  shmem_free(send);
  shmem_finalize();
  return wrong != 0;
}
