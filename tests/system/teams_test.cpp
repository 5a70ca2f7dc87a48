#include <future>

#include "base/cpu_set.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

Team split(const Team& parent, int colour, int key) {
  std::optional<Team> team = parent.split(colour, key);
  if (!team) throw std::logic_error("split gave no team");
  return *team;
}

TEST(Calls, RanksKnowTheirPlaces) {
  TestJob job;
  std::vector<int> nodes(job.size());
  job.world().allgather(std::array{job.node()}, nodes);
  for (int rank = 0; rank < job.size(); ++rank) EXPECT_EQ(job.node_of(rank), nodes[rank]);
  EXPECT_EQ(job.nodes(), std::ranges::max(nodes) + 1);
  EXPECT_EQ(std::to_string(job.node()), std::getenv("LANDFALL_NODE"));
  EXPECT_EQ(std::to_string(job.rank()), std::getenv("LANDFALL_RANK"));
}

TEST(Calls, SplitOrdersByKeyAndThenByRank) {
  TestJob job;
  const Team team = split(job.world(), job.rank() % 2, -(job.rank() / 4));
  std::vector<int> wanted;
  for (int first = job.size() / 4 * 4; first >= 0; first -= 4) {
    for (const int rank : {first + job.rank() % 2, first + job.rank() % 2 + 2}) {
      if (rank < job.size()) wanted.push_back(rank);
    }
  }
  ASSERT_EQ(team.size(), std::ssize(wanted));
  for (int i = 0; i < team.size(); ++i) EXPECT_EQ(team.world_rank(i), wanted[i]);
  EXPECT_EQ(wanted[team.rank()], job.rank());
  expect_working(team);
  expect_working(split(team, team.rank() / 3, 0), 1);

  std::array root = {job.rank()};
  team.broadcast(root, team.size() - 1);
  EXPECT_EQ(root[0], wanted.back());
}

/// Enough ranks that a root sorts them.
TEST(LargeSplit, GivesEvenAndUnevenTeams) {
  TestJob job;
  const auto expect_split = [&](auto colour_of, auto key_of) {
    const int colour = colour_of(job.rank());
    const std::optional<Team> team = job.world().split(colour, key_of(job.rank()));
    std::vector<int> wanted;
    for (int rank = 0; rank < job.size() && colour >= 0; ++rank) {
      if (colour_of(rank) == colour) wanted.push_back(rank);
    }
    std::ranges::stable_sort(wanted, {}, key_of);
    std::vector<int> found;
    for (int member = 0; team && member < team->size(); ++member)
      found.push_back(team->world_rank(member));
    EXPECT_EQ(found, wanted);
    if (team) team->barrier();
  };
  const auto zero = [](int) { return 0; };
  expect_split([](int rank) { return rank / 8; }, zero);
  expect_split([](int rank) { return rank % 8; }, [](int rank) { return -rank; });
  expect_split([](int rank) { return rank % 3 == 1 ? 5 : -1; }, zero);
  expect_split([](int rank) { return rank * rank % 7 - 1; }, [](int rank) { return rank % 5; });
}

/// On three cores, lanes move the smallest of these blocks, and ranks take turns at the others.
TEST(SharedCores, PencilsAreRightAndLeaveTheAffinityAlone) {
  std::vector<int> cpus = CpuSet::of_this_thread().list();
  cpus.resize(std::min<std::size_t>(cpus.size(), 3));
  CpuSet(cpus).bind_this_thread();
  TestJob job;
  const Team row = split(job.world(), job.node(), job.rank());
  const Team column = split(job.world(), row.rank(), job.rank());
  int step = 0;
  for (const std::size_t words : {1024, 100, 4096, 25'000, 1023}) {
    for (const Team* team : {&column, &row, &column}) {
      std::vector<std::uint64_t> send(team->size() * words), receive(send.size());
      fill_alltoall(*team, send, ++step);
      team->alltoall(send, receive);
      EXPECT_TRUE(holds_alltoall(*team, receive, step));
    }
  }
  EXPECT_EQ(CpuSet::of_this_thread().list(), cpus);
}

TEST(Calls, ANegativeColourJoinsNoTeam) {
  TestJob job;
  const std::optional<Team> team = job.world().split(job.rank() == 0 ? -1 : 7, 0);
  EXPECT_EQ(team.has_value(), job.rank() != 0);
  if (team) expect_working(*team);
}

TEST(Calls, OverlappingTeamsRunFromThreadsAtOnce) {
  TestJob job;
  std::vector<std::future<void>> threads;
  for (const Team& team : {split(job.world(), job.rank() / 3, 0),
                           split(job.world(), job.rank() % 3, 0), job.world()}) {
    threads.push_back(std::async(std::launch::async, [team, first = 100 * threads.size()] {
      for (int step = 0; step < 10; ++step) {
        expect_working(team, static_cast<int>(first) + step);
        EXPECT_EQ(team.allreduce(step, Reduction::sum), step * team.size());
      }
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

TEST(Calls, ASubsetNeedsOnlyItsMembers) {
  TestJob job;
  if (job.rank() % 2 == 0) {
    std::vector<int> members;
    for (int rank = (job.size() - 1) / 2 * 2; rank >= 0; rank -= 2) members.push_back(rank);
    // The first member votes long before the others have made the team.
    if (job.rank() != members[0]) std::this_thread::sleep_for(milliseconds(20));
    const Team first = job.world().subset(members);
    EXPECT_EQ(members[first.rank()], job.rank());
    expect_working(first, 1);
    expect_working(job.world().subset(members), 2);

    const std::uint64_t tag = job.rank() % 4 == 0 ? 1 : 2;
    const std::array tagged = {job.world().subset(members, tag),
                               job.world().subset(members, 3 - tag)};
    expect_working(tagged[tag - 1], 3);
  }
  job.world().barrier();
}

}  // namespace
}  // namespace landfall::test
