#include <gtest/gtest.h>

#include "scripted_job.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using scripted::Job;

Job job_in_its_last_attempt() {
  Job job(1);
  for (int member = 0; member < 3; ++member) job.fail(member);
  job.run_for(5s);
  return job;
}

TEST(LastRestart, OutlivesAShutdownBeforeItsRanksHaveStarted) {
  Job job = job_in_its_last_attempt();
  ASSERT_FALSE(job.launchers[2].budget().may_restart());
  EXPECT_TRUE(job.launchers[2].budget().may_run_again());
  job.launchers[2].leaving().note_shutdown();
  for (int member = 0; member < 3; ++member)
    job.fail(member, {.stored = {}, .holdings = {}, .have_started = false, .have_joined = false});
  job.run_for(200ms);
  ASSERT_TRUE(job.launchers[2].leaving().heir());
  job.launchers[2].leaving().note_answer(HeirAnswer::has_all);
  job.run_for(10s);
  EXPECT_EQ(job.phase(3), LauncherPhase::running);
}

TEST(LastRestart, IsUsedOnceItsRanksHaveJoined) {
  Job job = job_in_its_last_attempt();
  job.launchers[2].note_progress(RankProgress::joined);
  EXPECT_FALSE(job.launchers[2].budget().may_run_again());
}

/// Its ranks may get their signal before their launcher does.
TEST(Shutdowns, AreNoFaultOfTheirMachine) {
  for (const bool is_told_first : {true, false}) {
    Job job(5);
    if (is_told_first) job.launchers[1].leaving().note_shutdown();
    for (const int member : {0, 2, 1}) {
      job.run_for(100ms);
      if (member == 1) job.launchers[1].leaving().note_shutdown();
      job.fail(member, {.stored = {}, .holdings = {}, .blamed_place = 1});
    }
    job.run_for(20s);
    ASSERT_EQ(job.phase(3), LauncherPhase::running);
    EXPECT_EQ(job.launchers[3].plan().faults, Faults{});
  }
}

}  // namespace
}  // namespace landfall
