// Threads on a busy core take turns, as do threads that are paused in turn. Only the second is
// silence.
#include "failure/vitals.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/clock.hpp"
#include "base/core_wait.hpp"
#include "fake_node.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

enum class Between { waits_for_core, is_paused };

/// How many beats pass between the turns of each kind of thread. No two that are slow run together.
struct Periods {
  int control = 1;
  std::array<int, 2> lanes = {1, 1};
  int ranks = 1;
};

/// The greatest age of the node's sign of life in 20 s.
Duration longest_silence(const Periods& periods, Between between) {
  FakeNode fake(0, 2, 2);
  JobClock clock(fake.status, fake.now);
  Vitals vitals(fake.node, fake.now);
  Duration longest{};
  for (int beat = 0; beat < 200; ++beat) {
    fake.now += kBeatPeriod;
    const auto has_turn = [&](int period, int place, std::atomic<Duration>& core_wait) {
      if ((beat + 2 * place) % period != 0) return false;
      if (between == Between::waits_for_core)
        core_wait = core_wait.load() + (period - 1) * kBeatPeriod;
      return true;
    };
    for (const int lane : {0, 1}) {
      ThreadStatus& thread = fake.status.threads[lane];
      if (has_turn(periods.lanes[lane], lane, thread.core_wait)) thread.ran_at = fake.now;
    }
    for (const FakeNode::Rank& rank : fake.ranks) {
      if (has_turn(periods.ranks, 2, rank.queues->core_wait))
        rank.queues->beat += kBeatPeriod / kUrgentBeatPeriod;
    }
    if (!has_turn(periods.control, 3, fake.status.threads[kControl].core_wait)) continue;
    vitals.look(clock, fake.now, false);
    for (Time sent = clock.local(); sent <= fake.now; sent += kBeatPeriod)
      vitals.on_heartbeat(sent);
    clock.advance(fake.now, fake.now - clock.local());  // The other node counts all the time.
    longest = std::max(longest, clock.now() - vitals.sign_of_life(clock));
  }
  return longest;
}

TEST(Vitals, EachTurnOfALaneIsASignOfLife) {
  for (const Between between : {Between::waits_for_core, Between::is_paused})
    EXPECT_LE(longest_silence({.control = 2, .lanes = {13, 1}}, between), 1500ms);
}

TEST(Vitals, ThreadsThatWaitForACoreNeedNotRunTogether) {
  EXPECT_LE(longest_silence({.lanes = {19, 19}, .ranks = 19}, Between::waits_for_core), 2s);
  EXPECT_LE(longest_silence({10, {10, 10}, 10}, Between::waits_for_core), 2s);
  EXPECT_LE(longest_silence({.control = 10}, Between::waits_for_core), 2s);
}

TEST(Vitals, PausesInTurnAreOneSilence) {
  EXPECT_GT(longest_silence({.lanes = {10, 10}}, Between::is_paused), 15s);
  EXPECT_GT(longest_silence({.lanes = {10, 1}, .ranks = 10}, Between::is_paused), 15s);
}

TEST(CoreWait, GrowsBesideABusyThread) {
  if (access("/proc/thread-self/schedstat", R_OK) != 0) GTEST_SKIP() << "Linux keeps no such count";
  std::jthread([] {
    cpu_set_t core{};
    CPU_SET(sched_getcpu(), &core);
    ASSERT_EQ(sched_setaffinity(0, sizeof core, &core), 0);
    const Time began = clock_now();
    const CoreWait wait;
    const Duration before = wait.total();
    const std::jthread rival([](const std::stop_token& stop) {
      while (!stop.stop_requested()) continue;
    });
    while (wait.total() - before < 50ms) ASSERT_LT(clock_now() - began, 1min);
    EXPECT_GT(clock_now() - began, 40ms);
  }).join();
}

}  // namespace
}  // namespace landfall::test
