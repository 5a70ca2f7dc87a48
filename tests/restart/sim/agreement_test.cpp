#include <gtest/gtest.h>

#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Three nodes and a spare, whose statuses arrive at once or never.
struct Job {
  explicit Job(int max_restarts, bool vouches = false) {
    launchers.reserve(4);
    for (int rank = 0; rank < 4; ++rank) {
      launchers.emplace_back(AttemptRules{3, 1, max_restarts, 3s, 60s},
                             Credentials{rank, rank + 1U, {}, vouches}, RunId{"run"}, now);
    }
    run_for(10s);
  }

  void run_for(Duration time) {
    for (const Time end = now + time; now < end; now += 10ms) {
      for (int from = 0; from < 4; ++from) {
        if (from == paused) continue;
        launchers[from].advance(now);
        const Status* news = launchers[from].take_announcement();
        for (int to = 0; to < 4 && news != nullptr; ++to) {
          if (std::set{from, to} != parted) launchers[to].receive(*news);
        }
      }
    }
  }

  void fail(int launcher, Reaping reaping = {}) {
    launchers[launcher].note_failure("a fault");
    launchers[launcher].note_reaped(std::move(reaping));
  }

  LauncherPhase phase(int launcher) const { return launchers[launcher].status().phase; }

  std::vector<AttemptAgreement> launchers;
  Time now;
  std::set<int> parted;
  int paused = -1;
};

/// Only node 0 knows that it gave no start, and it is the last to give up on the plan.
TEST(LastRestart, IsNotUsedByAPlanWhoseNode0IsUnheard) {
  Job job(1);
  job.fail(0);
  job.fail(2);
  job.run_for(100ms);
  job.parted = {0, 2};
  job.paused = 0;
  job.fail(1);
  job.run_for(2s);
  job.paused = -1;
  while (job.phase(1) != LauncherPhase::ending && job.now < Time() + 1min) job.run_for(10ms);
  ASSERT_EQ(job.phase(0), LauncherPhase::accepted);
  job.fail(1, {.stored = {}, .holdings = {}, .have_started = false});
  job.run_for(20s);
  EXPECT_TRUE(job.launchers[1].has_settled_votes()) << job.launchers[1].status().cause;
  EXPECT_EQ(job.launchers[1].plan().restarts, 1);
}

/// Only the ranks of node 0 have not joined, and its launcher is the last to reap them.
TEST(LastRestart, WaitsForAMemberThatOnlyOthersHear) {
  Job job(1);
  for (int launcher = 0; launcher < 3; ++launcher) job.fail(launcher);
  job.run_for(5s);
  job.parted = {0, 2};
  job.run_for(4s);
  for (const int each : {1, 2}) job.fail(each, {.stored = {}, .holdings = {}, .saw_silence = true});
  job.run_for(2s);
  job.fail(0, {.stored = {}, .holdings = {}, .have_joined = false, .saw_silence = true});
  job.run_for(20s);
  EXPECT_TRUE(job.launchers[1].has_settled_votes()) << job.launchers[1].status().cause;
}

/// Three nodes and a spare have three votes. A word that stayed would later cast a twin's vote.
TEST(OperatorsWord, EndsOnceTheJobRunsEvenWithoutAVote) {
  const std::vector<AttemptAgreement> launchers = Job(5, true).launchers;
  ASSERT_TRUE(launchers[0].has_settled_votes());
  ASSERT_FALSE(is_on(launchers[0].status().roll, 3, launchers[3].status().vote.id));
  for (const AttemptAgreement& each : launchers) EXPECT_FALSE(each.status().vouches);
}

}  // namespace
}  // namespace landfall
