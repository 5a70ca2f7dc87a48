#include <gtest/gtest.h>

#include "scripted_job.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Three nodes with one restart.
struct PacedJob : scripted::Job {
  explicit PacedJob(int spares = 1, Duration step_timeout = {})
      : Job(1, false, 3, spares, step_timeout) {}

  const AttemptPlan& plan() const { return launchers[0].plan(); }

  std::vector<int> members() const {
    std::vector<int> all;
    for (const Member& each : plan().members) all.push_back(each.launcher);
    return all;
  }

  Checkpoint new_checkpoint() const { return {{plan().ballot, 2}, plan().base.step + 1}; }
  Checkpoint restored_checkpoint() const {
    return {.id = {plan().ballot, 1}, .step = plan().base.step, .copy_of = plan().base.origin()};
  }

  /// The ranks fail, or stop to leave the `slow` node.
  void end_attempt(const Checkpoint& stored, int slow = -1) {
    for (int place = 0; place < 3; ++place) {
      fail(members()[place], {.stored = stored,
                              .holdings = {{stored.origin(), place, {place, (place + 2) % 3}}},
                              .have_stopped_to_move = slow >= 0,
                              .asked_to_move = place == slow});
    }
    run_for(10s);
  }

  void join() {
    for (const int each : members()) launchers[each].note_progress(RankProgress::joined);
  }

  void cut_off(int launcher) {
    is_lost = [=](const Status& news, int to) {
      return news.launcher == launcher || to == launcher;
    };
  }

  void step_only_on(int launcher) {
    for (int step = 1; step < 30; ++step, run_for(1s))
      launchers[launcher].pace().note_pace(step, 1);
  }
};

TEST(SlowMachines, AreKeptIfTheInputCannotBeRepeated) {
  PacedJob job;
  ASSERT_TRUE(job.launchers[1].pace().may_move());
  job.launchers[0].pace().note_repeatable_input(false);
  job.run_for(1s);
  EXPECT_FALSE(job.launchers[1].pace().may_move());
}

TEST(SlowMachines, KeepNode0UnlessItsInputIsEmptyForGood) {
  PacedJob job;
  EXPECT_FALSE(job.launchers[0].pace().may_move());
  job.launchers[0].note_input({.has_ended = true});
  EXPECT_TRUE(job.launchers[0].pace().may_move());
  job.launchers[0].note_input({.bytes = 1, .has_ended = true});
  EXPECT_FALSE(job.launchers[0].pace().may_move());
}

TEST(SlowMachines, AreKeptWhileAMemberIsUnheard) {
  for (int unheard = 0; unheard < 3; ++unheard) {
    PacedJob job;
    job.join();
    job.cut_off(unheard);
    job.run_for(4s);
    EXPECT_FALSE(job.launchers[1].pace().may_move()) << unheard;
    job.cut_off(-1);
    job.parted = {unheard, (unheard + 1) % 3};
    job.run_for(4s);
    EXPECT_FALSE(job.launchers[1].pace().may_move()) << unheard;
    job.parted = {};
    job.run_for(1s);
    EXPECT_TRUE(job.launchers[1].pace().may_move()) << unheard;
  }
}

TEST(SlowMachines, AreKeptWhileNode0DoesNotReachTheSpare) {
  PacedJob job;
  for (const ProbeTarget& each : job.launchers[0].links().probe_targets())
    EXPECT_EQ(each.is_watched, each.id.launcher == 3);
  job.launchers[0].links().note_data_network(
      {.unreachable = {job.launchers[3].status().incarnation}});
  job.run_for(1s);
  EXPECT_FALSE(job.launchers[1].pace().may_move());
}

TEST(SlowMachines, ComeBackWithoutARestartIfTheSpareFails) {
  for (const int spares : {1, 2}) {
    for (const bool has_restored : {false, true}) {
      PacedJob job(spares);
      job.end_attempt(job.new_checkpoint(), 1);
      ASSERT_EQ(job.members(), (std::vector{0, 3, 2}));
      job.end_attempt(has_restored ? job.restored_checkpoint() : job.plan().base);
      EXPECT_EQ(job.members(), (std::vector{0, 1, 2}));
      EXPECT_EQ(job.plan().restarts, 0);
      EXPECT_FALSE(job.launchers[1].pace().may_move());
      job.end_attempt(job.restored_checkpoint());
      EXPECT_EQ(job.plan().restarts, 1);
    }
  }
}

TEST(SlowMachines, StayOutUntilRanksHaveTriedTheSpare) {
  PacedJob job;
  job.end_attempt(job.new_checkpoint(), 1);
  for (const int each : job.members()) {
    job.fail(
        each,
        {.stored = {}, .holdings = job.launchers[each].status().holdings, .have_started = false});
  }
  job.run_for(10s);
  ASSERT_EQ(job.members(), (std::vector{0, 3, 2}));
  job.end_attempt(job.plan().base);
  EXPECT_EQ(job.members(), (std::vector{0, 1, 2}));
  EXPECT_EQ(job.plan().restarts, 0);
}

TEST(SlowMachines, StayOutOnceTheSpareHasMadeACheckpoint) {
  PacedJob job;
  job.end_attempt(job.new_checkpoint(), 1);
  job.end_attempt(job.new_checkpoint());
  EXPECT_EQ(job.members(), (std::vector{0, 3, 2}));
  EXPECT_EQ(job.plan().restarts, 1);
}

TEST(SlowMachines, DoNotAskAgainAfterAMoveThatKeptThem) {
  PacedJob job;
  job.launchers[3].links().note_data_network({.unreachable = {1, 2, 3}});
  job.run_for(1s);
  job.launchers[1].pace().note_pace(1, 10);
  job.end_attempt(job.new_checkpoint(), 1);
  ASSERT_EQ(job.members(), (std::vector{0, 1, 2}));
  ASSERT_EQ(job.phase(1), LauncherPhase::running);
  job.launchers[1].pace().note_pace(2, 20);
  EXPECT_FALSE(job.launchers[1].pace().may_move());
}

TEST(SlowMachines, AreLeftAgainOnlyIfTheLastMoveHelpedBeyondTheStart) {
  PacedJob job(2);
  job.launchers[1].pace().note_pace(1, 10);
  job.end_attempt(job.new_checkpoint(), 1);
  job.launchers[3].pace().note_pace(1, 30);
  job.run_for(20s);
  job.launchers[3].pace().note_pace(2, 10);
  EXPECT_FALSE(job.launchers[3].pace().may_move());
  job.launchers[3].pace().note_pace(3, 30);
  EXPECT_TRUE(job.launchers[3].pace().may_move());
}

/// Another launcher makes the plan, which records the pace that the move has to beat.
TEST(SlowMachines, TellTheirPace) {
  Status status;
  status.history.pace = 2.5;
  EXPECT_EQ(StatusReader(3, 4).read(encode(status)).value().history.pace, 2.5);
}

TEST(StepTimeout, EndsAHangWhileALauncherIsUnheard) {
  for (int unheard = 0; unheard < 3; ++unheard) {
    PacedJob job(1, 5s);
    job.join();
    job.cut_off(unheard);
    job.run_for(6s);
    EXPECT_EQ(job.phase((unheard + 1) % 3), LauncherPhase::ending) << unheard;
  }
}

TEST(StepTimeout, IsNotCalledByALauncherThatAloneMissesTheSteps) {
  PacedJob job(1, 5s);
  job.join();
  job.parted = {0, 2};
  job.step_only_on(2);
  job.cut_off(0);
  job.step_only_on(2);
  for (const int each : job.members()) EXPECT_EQ(job.phase(each), LauncherPhase::running);
}

TEST(SlowMachines, EndNoJobWhoseLaunchersArePartedAtTheMove) {
  PacedJob job;
  job.join();
  job.is_lost = [](const Status&, int) { return true; };
  for (AttemptAgreement& each : job.launchers)
    each.links().note_data_network({.answering = {1, 2, 3}});
  job.end_attempt(job.new_checkpoint(), 1);
  job.run_for(2 * job.rules.patience);
  job.cut_off(-1);
  job.run_for(10s);
  EXPECT_TRUE(job.launchers[0].votes().has_settled_votes()) << job.launchers[0].status().cause;
}

// These show bugs of docs/known-issues.md.

TEST(KnownIssues, AHangGoesUnnoticedWhileNoLaunchersAreInTouch) {
  PacedJob job(1, 5s);
  job.join();
  job.is_lost = [](const Status&, int) { return true; };
  job.run_for(30s);
  for (const int each : job.members()) EXPECT_EQ(job.phase(each), LauncherPhase::running);
}

TEST(KnownIssues, TheStepsOfAnUnheardNodeDoNotCount) {
  PacedJob job(1, 5s);
  job.join();
  job.cut_off(2);
  job.step_only_on(2);
  EXPECT_EQ(job.phase(0), LauncherPhase::ending);
}

TEST(KnownIssues, LaunchersThatArePartedAtAMoveGiveUpIfNoEchoPasses) {
  PacedJob job;
  job.join();
  job.is_lost = [](const Status&, int) { return true; };
  job.run_for(2s);
  ASSERT_TRUE(job.launchers[1].pace().may_move());
  job.end_attempt(job.new_checkpoint(), 1);
  job.run_for(job.rules.patience);
  EXPECT_EQ(job.phase(0), LauncherPhase::left);
}

}  // namespace
}  // namespace landfall
