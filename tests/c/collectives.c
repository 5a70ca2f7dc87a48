#include <string.h>

#include "cases.h"

enum { kRoot = 3, kUntouched = -1, kSlot = 8 };

static int32_t from_to(int source, int target) { return 100 * source + target + 1; }

void test_identity(lf_job* job) {
  const int rank = lf_rank(job);
  CHECK(lf_nodes(job) == 2 && lf_node(job) == (rank >= 3));
  CHECK(lf_node_of(job, 2) == 0 && lf_node_of(job, 3) == 1 && lf_node_of(job, kRanks) == -1);
  CHECK(lf_team_rank(lf_world(job)) == rank && lf_team_size(lf_world(job)) == kRanks);
  CHECK(lf_last_error()->message != NULL);
  OK(lf_check(job));

  char* aligned = lf_allocate_aligned(job, 100, 1, 1 << 16);
  char* own = lf_allocate_private(job, 100, 1);
  void* empty = lf_allocate(job, 0, 8);
  CHECK(aligned != NULL && own != NULL && empty != NULL);
  CHECK((uintptr_t)aligned % (1 << 16) == 0 && aligned[99] == 0);
  CHECK(lf_is_symmetric(job, aligned, 100) && !lf_is_symmetric(job, own, 100));
  CHECK(lf_is_allocated(job, aligned, 100) && lf_is_allocated(job, (char*)own + 1, 99));
  CHECK(!lf_is_allocated(job, (char*)own + 1, 100) && !lf_is_allocated(job, &job, 1));
  CHECK(lf_team_job(lf_world(job)) == job && lf_team_job(NULL) == NULL);
  OK(lf_free(job, aligned));
  OK(lf_free(job, own));
  OK(lf_free(job, empty));
  OK(lf_free(job, NULL));
  CHECK(!lf_is_symmetric(job, aligned, 100) && !lf_is_allocated(job, aligned, 100));
}

void test_even_collectives(lf_job* job) {
  lf_team* world = lf_world(job);
  const int rank = lf_rank(job);
  int32_t send[kRanks];
  int32_t receive[kRanks];
  for (int peer = 0; peer < kRanks; ++peer) send[peer] = from_to(rank, peer);

  OK(lf_alltoall(world, send, receive, sizeof *send));
  for (int peer = 0; peer < kRanks; ++peer) CHECK(receive[peer] == from_to(peer, rank));

  OK(lf_allgather(world, &send[1], receive, sizeof *send));
  for (int peer = 0; peer < kRanks; ++peer) CHECK(receive[peer] == from_to(peer, 1));

  OK(lf_scatter(world, rank == kRoot ? send : NULL, receive, sizeof *send, kRoot));
  CHECK(receive[0] == from_to(kRoot, rank) && receive[1] == from_to(1, 1));

  OK(lf_gather(world, &send[2], rank == kRoot ? receive : NULL, sizeof *send, kRoot));
  for (int peer = 0; peer < kRanks && rank == kRoot; ++peer)
    CHECK(receive[peer] == from_to(peer, 2));

  const lf_exchange general = {.pattern = LF_PATTERN_ALLGATHER,
                               .send = &send[4],
                               .send_bytes = sizeof *send,
                               .receive = receive,
                               .receive_bytes = sizeof receive};
  OK(lf_run(world, &general));
  for (int peer = 0; peer < kRanks; ++peer) CHECK(receive[peer] == from_to(peer, 4));

  OK(lf_broadcast(world, send, sizeof send, kRoot));
  for (int peer = 0; peer < kRanks; ++peer) CHECK(send[peer] == from_to(kRoot, peer));
  OK(lf_alltoall(world, NULL, NULL, 0));
}

/* Blocks lie in slots in reverse order. Checks that each has its count of values, and no more. */
static void check_slots(int32_t* slots, const uint64_t* counts, int target) {
  for (int peer = 0; peer < kRanks; ++peer) {
    const int32_t* slot = slots + (kRanks - 1 - peer) * kSlot;
    for (uint64_t i = 0; i < kSlot; ++i) {
      CHECK(slot[i] == (i < counts[peer] ? from_to(peer, target) : kUntouched));
    }
  }
  memset(slots, kUntouched, sizeof *slots * kRanks * kSlot);
}

void test_uneven_collectives(lf_job* job) {
  lf_team* world = lf_world(job);
  const int rank = lf_rank(job);
  uint64_t by_pair[kRanks];
  uint64_t by_rank[kRanks];
  uint64_t offsets[kRanks];
  int32_t send[kRanks * kSlot];
  int32_t receive[kRanks * kSlot];
  int filled = 0;
  for (int peer = 0; peer < kRanks; ++peer) {
    by_pair[peer] = (rank + peer) % 4;
    by_rank[peer] = peer;
    offsets[peer] = (uint64_t)(kRanks - 1 - peer) * kSlot;
    for (uint64_t i = 0; i < by_pair[peer]; ++i) send[filled++] = from_to(rank, peer);
  }
  const lf_layout packed = {by_pair, NULL};
  const lf_layout slots = {by_rank, offsets};
  const lf_layout none = {NULL, NULL};
  memset(receive, kUntouched, sizeof receive);

  OK(lf_alltoallv(world, send, packed, receive, (lf_layout){by_pair, offsets}, sizeof *send));
  check_slots(receive, by_pair, rank);

  const size_t count = (rank + kRoot) % 4;
  OK(lf_scatterv(world, send, rank == kRoot ? packed : none, receive, count, sizeof *send, kRoot));
  for (size_t i = 0; i < kSlot; ++i) {
    CHECK(receive[i] == (i < count ? from_to(kRoot, rank) : kUntouched));
    receive[i] = kUntouched;
    send[i] = from_to(rank, 0);
  }

  OK(lf_allgatherv(world, send, rank, receive, slots, sizeof *send));
  check_slots(receive, by_rank, 0);

  OK(lf_gatherv(world, send, rank, receive, rank == kRoot ? slots : none, sizeof *send, kRoot));
  if (rank == kRoot) check_slots(receive, by_rank, 0);
}

#define CHECK_EXTREMES(type, scalar, least, most)        \
  do {                                                   \
    type low = (type)(lf_rank(job) - 2);                 \
    type high = low;                                     \
    OK(lf_allreduce(world, &low, 1, scalar, LF_MIN));    \
    OK(lf_allreduce(world, &high, 1, scalar, LF_MAX));   \
    CHECK(low == (type)(least) && high == (type)(most)); \
  } while (0)

/* Exchanges the columns of a matrix in place, and then sums its last row backwards. */
void test_arrays(lf_job* job) {
  const int rank = lf_rank(job);
  int32_t matrix[3][kRanks];
  uint64_t counts[kRanks][2];
  uint64_t offsets[kRanks][2];
  for (int peer = 0; peer < kRanks; ++peer) {
    for (int row = 0; row < 3; ++row) matrix[row][peer] = from_to(rank, peer) + row;
    counts[peer][0] = 2, counts[peer][1] = 1;
    offsets[peer][0] = 0, offsets[peer][1] = peer;
  }
  const uint64_t extents[] = {3, kRanks};
  const lf_layout columns = {counts[0], offsets[0]};
  const lf_shape array = {2, extents, NULL, true};
  const lf_exchange exchange = {
      LF_PATTERN_ALLTOALLV, 0,    matrix, sizeof matrix, matrix, sizeof matrix, columns, columns,
      sizeof(int32_t),      NULL, array,  array};
  OK(lf_run(lf_world(job), &exchange));
  for (int peer = 0; peer < kRanks; ++peer) {
    CHECK(matrix[0][peer] == from_to(peer, rank) && matrix[1][peer] == from_to(peer, rank) + 1);
    CHECK(matrix[2][peer] == from_to(rank, peer) + 2);
    matrix[2][peer] = peer;
  }

  const int64_t every_other = -8;
  OK(lf_allreduce_array(lf_world(job), matrix[2], sizeof matrix[2],
                        (lf_shape){1, extents, &every_other, false}, LF_I32, LF_SUM));
  for (int i = 0; i < kRanks; ++i) CHECK(matrix[2][i] == (i % 2 == 0 ? i * kRanks : i));
}

void test_allreduce(lf_job* job) {
  lf_team* world = lf_world(job);
  double sums[2] = {lf_rank(job), 0.5};
  OK(lf_allreduce(world, sums, 2, LF_F64, LF_SUM));
  CHECK(sums[0] == 10 && sums[1] == 2.5);
  OK(lf_allreduce(world, sums, 1, LF_COMPLEX_F64, LF_SUM));
  CHECK(sums[0] == 50 && sums[1] == 12.5);
  lf_located_f64 highest = {lf_rank(job) % 3, 100 - lf_rank(job)};
  OK(lf_allreduce(world, &highest, 1, LF_LOCATED_F64, LF_MAX));
  CHECK(highest.value == 2 && highest.place == 98);
  CHECK_EXTREMES(int8_t, LF_I8, -2, 2);
  CHECK_EXTREMES(int16_t, LF_I16, -2, 2);
  CHECK_EXTREMES(int32_t, LF_I32, -2, 2);
  CHECK_EXTREMES(int64_t, LF_I64, -2, 2);
  CHECK_EXTREMES(uint8_t, LF_U8, 0, -1);
  CHECK_EXTREMES(uint16_t, LF_U16, 0, -1);
  CHECK_EXTREMES(uint32_t, LF_U32, 0, -1);
  CHECK_EXTREMES(uint64_t, LF_U64, 0, -1);
  CHECK_EXTREMES(float, LF_F32, -2, 2);
}

void test_plans(lf_job* job) {
  lf_team* world = lf_world(job);
  const int rank = lf_rank(job);
  int32_t* send = lf_allocate(job, kRanks, sizeof *send);
  int32_t(*receive)[kRanks] = lf_allocate(job, 3, sizeof *receive);
  const uint64_t ones[kRanks] = {1, 1, 1, 1, 1};
  const lf_layout layout = {ones, NULL};
  lf_plan* plans[3];
  OK(lf_plan_alltoall(world, send, receive[0], sizeof *send, &plans[0]));
  OK(lf_plan_alltoallv(world, send, layout, receive[1], layout, sizeof *send, &plans[1]));
  OK(lf_plan_allgather(world, send, receive[2], sizeof *send, &plans[2]));

  for (int step = 0; step < 20; ++step) {
    for (int peer = 0; peer < kRanks; ++peer) send[peer] = from_to(rank, peer) + step;
    OK(lf_plan_release(plans[0]));
    FAILS(lf_free(job, receive), LF_INVALID_ARGUMENT, "plan");
    if (step % 2 == 0) {
      for (int i = 0; i < 3; ++i) OK(lf_plan_ready(plans[i], 1, 2));
      FAILS(lf_plan_ready(plans[0], 1, 3), LF_INVALID_ARGUMENT, "less than the 1 of 2");
    }
    for (int i = 0; i < 3; ++i) OK(lf_plan_start(plans[i]));
    OK(lf_plan_wait(plans[2]));
    OK(lf_plan_wait(plans[1]));
    for (bool done = false; !done;) OK(lf_plan_test(plans[0], &done));
    for (int peer = 0; peer < kRanks; ++peer) {
      CHECK(receive[0][peer] == from_to(peer, rank) + step);
      CHECK(receive[1][peer] == from_to(peer, rank) + step);
      CHECK(receive[2][peer] == from_to(peer, 0) + step);
    }
  }
  OK(lf_plan_free(plans[1]));
  OK(lf_plan_free(NULL));
  OK(lf_plan_release(plans[0])); /* Leaving must cope with the plans that remain. */
  OK(lf_plan_start(plans[2]));
}

void test_teams(lf_job* job) {
  const int rank = lf_rank(job);
  lf_team* part = NULL;
  OK(lf_team_split(lf_world(job), rank == 4 ? -1 : rank % 2, -rank, &part));
  CHECK((part == NULL) == (rank == 4));
  if (part != NULL) {
    CHECK(lf_team_size(part) == 2 && lf_team_rank(part) == (rank < 2));
    int members[2];
    OK(lf_allgather(part, &rank, members, sizeof rank));
    CHECK(members[0] == rank % 2 + 2 && members[1] == rank % 2);
    CHECK(lf_team_world_rank(part, 0) == members[0]);
  }
  if (rank % 2 == 0) OK(lf_team_free(part));

  if (rank == 1 || rank == 4) {
    int first = rank;
    OK(lf_team_subset(lf_world(job), (int[]){4, 1}, 2, 7, &part));
    OK(lf_broadcast(part, &first, sizeof first, 0));
    CHECK(first == 4);
  }
}

void test_insight(lf_job* job) {
  enum { kBlock = 50000 };
  char* send = lf_allocate(job, kRanks, kBlock);
  char* receive = lf_allocate(job, kRanks, kBlock);
  lf_step_report before;
  lf_step_report after;
  OK(lf_barrier(lf_world(job)));
  OK(lf_get_last_step(job, &before));
  OK(lf_alltoall(lf_world(job), send, receive, kBlock));
  OK(lf_get_last_step(job, &after));
  CHECK(after.step == before.step + 1 && after.last_rank >= 0 && after.last_rank < kRanks);
  CHECK(after.ready_ns + after.transfer_ns + after.commit_ns > 0);

  lf_counters counters;
  OK(lf_get_counters(job, &counters));
  CHECK(counters.udp_bytes >= 3 * 2 * kBlock && counters.udp_bytes > counters.datagrams);
  CHECK(counters.datagrams > 0 && counters.control_messages > 0 && counters.rejected == 0);
}
