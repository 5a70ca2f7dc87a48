#include <gtest/gtest.h>

#include "scripted_job.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using scripted::Job;

const Checkpoint kSaved{.id = {1, 1}, .step = 40, .names = {7}};

Job job_with_a_checkpoint(int places, int spares) {
  Job job(5, false, places, spares);
  for (int rank = 0; rank < places; ++rank) job.launchers[rank].traces().note_stored(kSaved);
  job.run_for(1s);
  return job;
}

void fail_pair(Job& job, int launcher, const Checkpoint& saved = kSaved) {
  job.fail(launcher, {.stored = saved, .holdings = {{saved.id, launcher % 2, {0, 1}}}});
}

bool has_refused(const Job& job) {
  return job.launchers.back().status().cause.starts_with("this run has had a checkpoint");
}

using OneTrace = testing::TestWithParam<int>;

TEST_P(OneTrace, KeepsTheRunFromBeginningAfresh) {
  const int kept = GetParam();
  Job job = job_with_a_checkpoint(7, 1);
  for (int rank = 0; rank < 8; ++rank) job.kill(rank);
  for (int rank = 0; rank < 8; ++rank) rank == kept ? job.boot_successor(rank) : job.boot(rank);
  job.run_for(job.rules.patience + 10s);
  EXPECT_TRUE(has_refused(job));
}

INSTANTIATE_TEST_SUITE_P(OnAnyMachine, OneTrace, testing::Range(0, 8));

TEST(Traces, OfARunWithoutACheckpointLeaveItsIdFree) {
  Job job(5, false, 2, 0);
  for (const int rank : {0, 1}) job.kill(rank);
  for (const int rank : {0, 1}) job.boot_successor(rank);
  job.run_for(1s);
  EXPECT_EQ(job.phase(2), LauncherPhase::running);
}

TEST(Traces, OfAReplacedLauncherEndWithTheRun) {
  Job job = job_with_a_checkpoint(2, 1);
  job.kill(0);
  fail_pair(job, 1);
  job.run_for(10s);
  for (const int rank : {1, 2}) job.launchers[rank].note_reaped({});
  job.run_for(1s);
  ASSERT_EQ(job.phase(1), LauncherPhase::succeeded);
  for (const int rank : {0, 1, 2}) job.kill(rank);
  for (const int rank : {0, 1, 2}) job.boot_successor(rank);
  job.run_for(1s);
  EXPECT_EQ(job.phase(3), LauncherPhase::running);
}

TEST(Traces, OutlastASpareThatHasGivenUpBehindACut) {
  Job job = job_with_a_checkpoint(2, 1);
  job.is_lost = [](const Status& news, int to) { return news.incarnation == 3 || to == 2; };
  job.run_for(job.rules.patience + 10s);
  ASSERT_TRUE(job.launchers[2].status().has_given_up());
  for (const int rank : {0, 1, 2}) job.kill(rank);
  for (const int rank : {0, 1, 2}) job.boot_successor(rank);
  job.run_for(1s);
  EXPECT_TRUE(has_refused(job));
}

TEST(Traces, OutlastASuccessorThatHasMetNobody) {
  Job job = job_with_a_checkpoint(2, 0);
  for (const int rank : {0, 1}) job.kill(rank);
  job.boot_successor(0);
  job.run_for(job.rules.patience + 10s);
  ASSERT_TRUE(job.launchers[2].status().has_given_up());
  job.kill(2);
  job.boot_successor(2);
  job.boot(1);
  job.run_for(job.rules.patience + 10s);
  EXPECT_TRUE(has_refused(job));
}

TEST(Traces, EndOnASpareThatHearsOnlyTheLastWords) {
  Job job = job_with_a_checkpoint(2, 1);
  for (const int rank : {0, 1, 2}) job.kill(rank);
  for (const int rank : {0, 1, 2}) job.boot_successor(rank);
  job.is_lost = [](const Status& news, int to) { return to == 5 && !is_final(news.phase); };
  job.run_for(1s);
  for (const int index : {3, 4, 5})
    EXPECT_FALSE(job.launchers[index].traces().leaves_trace()) << index;
}

TEST(Traces, GoAfterARestartThatLostNoLauncher) {
  Job job = job_with_a_checkpoint(2, 1);
  for (const int rank : {0, 1}) fail_pair(job, rank);
  job.run_for(10s);
  for (const int rank : {0, 1}) job.launchers[rank].note_reaped({});
  job.run_for(1s);
  ASSERT_EQ(job.phase(2), LauncherPhase::succeeded);
  EXPECT_TRUE(std::ranges::none_of(
      job.launchers, [](const AttemptAgreement& each) { return each.traces().leaves_trace(); }));
}

TEST(Records, GoOnlyIfAllLaunchersAreCancelled) {
  for (const auto& [cancelled, is_slow] : {std::pair(2, false), {2, true}, {3, false}, {3, true}}) {
    Job job = job_with_a_checkpoint(2, 1);
    job.paused = cancelled;
    for (int rank = 0; rank < cancelled; ++rank) job.launchers[rank].leaving().note_shutdown();
    if (is_slow) job.run_for(1s);  // The spare has no ranks to wait for.
    for (const int rank : {0, 1}) fail_pair(job, rank);
    job.run_for(30s);
    ASSERT_TRUE(job.launchers[0].is_over());
    EXPECT_EQ(job.launchers[0].leaving().may_have_successor(), cancelled == 2);
    EXPECT_EQ(job.launchers[0].traces().leaves_trace(), cancelled == 2);
  }
}

Job job_with_a_successor_and_a_paused_holder() {
  Job job = job_with_a_checkpoint(2, 1);
  job.launchers[0].traces().note_stored({.id = {1, 1}, .has_folder = true});
  job.run_for(1s);
  job.paused = 1;
  job.kill(0);
  job.boot_successor(0);
  job.run_for(job.rules.patience - 10s);
  return job;
}

TEST(Successors, WaitForAHolderBeforeTheyGoBackToTheDisk) {
  Job job = job_with_a_successor_and_a_paused_holder();
  EXPECT_NE(job.launchers[3].advice(), "");
  job.paused = -1;
  fail_pair(job, 1);
  job.run_for(10s);
  ASSERT_EQ(job.phase(1), LauncherPhase::running);
  EXPECT_EQ(job.launchers[1].plan().base.step, kSaved.step);
}

TEST(Successors, GoBackToTheDiskIfTheHolderStaysAway) {
  Job job = job_with_a_successor_and_a_paused_holder();
  job.run_for(20s);
  EXPECT_EQ(job.phase(3), LauncherPhase::running);
}

TEST(Records, OfEachVoteAreAwaitedByThePlanAndByItsRanks) {
  Job job(5, false, 2, 0);
  AttemptAgreement& slow = job.launchers[1];
  slow.votes().note_recorded(slow.status().vote);
  for (const int rank : {0, 1}) job.fail(rank);
  job.run_for(2s);
  const Vote being_written = slow.status().vote;
  job.run_for(20s);
  ASSERT_EQ(job.phase(0), LauncherPhase::accepted);
  slow.votes().note_recorded(being_written);
  job.run_for(20s);
  ASSERT_EQ(job.phase(0), LauncherPhase::running);
  EXPECT_FALSE(job.launchers[0].votes().has_settled_votes());
  EXPECT_FALSE(slow.votes().has_hung_disk());
  job.run_for(20s);
  EXPECT_TRUE(slow.votes().has_hung_disk());
  slow.votes().note_recorded(slow.status().vote);
  job.run_for(100ms);
  EXPECT_TRUE(job.launchers[0].votes().has_settled_votes());
}

TEST(Records, OnADeadDiskDoForTheSameMembers) {
  Job job(5, false, 2, 0);
  AttemptAgreement& voter = job.launchers[1];
  const Vote on_disk = voter.status().vote;
  voter.votes().note_recorded(on_disk);
  for (const int rank : {0, 1}) job.fail(rank);
  for (int write = 0; write < 3; ++write) {
    job.run_for(1s);
    ASSERT_TRUE(voter.votes().do_without_disk());
  }
  EXPECT_TRUE(job.launchers[0].votes().has_settled_votes());
  EXPECT_EQ(voter.status().vote.id, on_disk.id);
}

TEST(Records, OnADeadDiskAreGivenUpIfTheOthersHaveTheVotes) {
  Job job(5, false, 3, 2);
  AttemptAgreement& member = job.launchers[1];
  const Vote on_disk = member.status().vote;
  member.votes().note_recorded(on_disk);
  job.kill(2);
  for (const int rank : {0, 1})
    job.fail(rank, {.stored = kSaved, .holdings = {{kSaved.id, rank, {rank, rank + 1}}}});
  job.run_for(5s);
  ASSERT_TRUE(member.votes().do_without_disk());
  job.run_for(10s);
  EXPECT_TRUE(job.launchers[0].votes().has_settled_votes());
  EXPECT_EQ(job.phase(1), LauncherPhase::running);
  EXPECT_EQ(member.plan().lenders.size(), 1);
  EXPECT_FALSE(is_on(*member.status().roll, 1, on_disk.id));
}

/// Does for that launcher what its Legacy would, on a disk that keeps this vote for good.
void run_on_dead_disks(Job& job, const std::map<int, Vote>& disks) {
  for (int step = 0; step < 1000; ++step) {
    for (const auto& [index, on_disk] : disks) {
      AttemptAgreement& launcher = job.launchers[index];
      launcher.votes().note_recorded(launcher.status().vote.id == on_disk.id ? on_disk : Vote{});
      if (launcher.votes().is_record_awaited()) launcher.votes().do_without_disk();
    }
    for (AttemptAgreement& each : job.launchers)
      each.links().note_data_network({.is_conclusive = true});
    job.run_for(10ms);
  }
}

TEST(Records, OfFollowersAreGivenUpOnlyIfTheOthersHaveTheVotes) {
  for (const std::set<int>& failing : {std::set{6}, std::set{1, 2, 3, 5, 6, 7, 10, 11}}) {
    Job job(5, false, 12, 1);
    std::map<int, Vote> disks;
    for (const int rank : failing) disks[rank] = job.launchers[rank].status().vote;
    ASSERT_EQ(job.launchers[6].status().role, Role::follower);
    job.is_lost = [&](const Status& news, int to) {
      return news.role == Role::follower && job.launchers[to].status().role == Role::follower;
    };
    job.run_for(5s);
    job.kill(9);
    for (int rank = 0; rank < 12; ++rank) job.fail(rank);
    run_on_dead_disks(job, disks);
    EXPECT_EQ(job.launchers[0].votes().has_settled_votes(), failing.size() == 1);
    EXPECT_EQ(job.launchers[6].status().vote.id != disks[6].id, failing.size() == 1);
  }
}

bool takes_successor_on_a_dead_disk(int places) {
  Job job(5, false, places, 0);
  job.kill(1);
  job.boot_successor(1);
  for (int rank = 0; rank < places; rank += 2) job.fail(rank);
  run_on_dead_disks(job, {{places, job.launchers[1].status().vote}});
  return job.launchers[0].votes().has_settled_votes();
}

TEST(Records, OnADeadDiskKeepNoSuccessorOut) { EXPECT_TRUE(takes_successor_on_a_dead_disk(3)); }

TEST(KnownIssues, ADeadDiskKeepsASuccessorOutOfAPair) {
  EXPECT_FALSE(takes_successor_on_a_dead_disk(2));
}

/// After a crash, that heir and the old record could go on from an old checkpoint.
TEST(Records, OnADeadDiskDoNotDoForASuccessorIfAThirdWasTheHeir) {
  Job job(5, false, 2, 1);
  const Vote on_disk = job.launchers[1].status().vote;
  job.launchers[1].leaving().note_shutdown();
  job.fail(1);
  job.run_for(100ms);
  ASSERT_EQ(job.launchers[1].status().will.heir.launcher, 2);
  job.paused = 2;
  job.kill(1);
  job.boot_successor(1);
  job.run_for(10s);
  job.fail(0);
  run_on_dead_disks(job, {{3, on_disk}});
  ASSERT_NE(job.launchers[3].status().ballot, 0);
  EXPECT_EQ(job.launchers[0].status().history.ballot, 1);
}

// These show bugs of docs/known-issues.md.

TEST(KnownIssues, ADeadDiskStopsAChangeOfMembersThatNeedsItsVote) {
  Job job(5, false, 2, 1);
  AttemptAgreement& survivor = job.launchers[1];
  survivor.votes().note_recorded(survivor.status().vote);
  job.kill(0);
  job.fail(1);
  job.run_for(40s);
  ASSERT_TRUE(survivor.votes().has_hung_disk());
  EXPECT_FALSE(survivor.votes().do_without_disk());
}

/// Launcher 1 is only cut off, and goes on with a twin of launcher 0.
Job pair_that_is_cut_in_two() {
  Job job = job_with_a_checkpoint(2, 0);
  job.is_lost = [](const Status& news, int to) {
    return (news.incarnation % 3 == 1) != (to % 3 == 0);
  };
  for (const int rank : {0, 1}) fail_pair(job, rank);
  job.boot(0);
  job.run_for(15s);
  return job;
}

TEST(KnownIssues, AnUntrueWordLetsAJobRunTwice) {
  Job job = pair_that_is_cut_in_two();
  ASSERT_EQ(job.phase(0), LauncherPhase::idle);
  job.boot(1, true);
  job.run_for(15s);
  EXPECT_TRUE(std::ranges::all_of(job.launchers, [](const AttemptAgreement& each) {
    return each.votes().has_settled_votes();
  }));
}

TEST(KnownIssues, AnUntrueWordRestoresAnOlderCheckpoint) {
  Job job = pair_that_is_cut_in_two();
  job.kill(2);
  fail_pair(job, 1, {{job.launchers[1].plan().ballot, 2}, 41});
  job.boot(1, true);
  job.run_for(15s);
  EXPECT_TRUE(job.launchers[0].votes().has_settled_votes());
  EXPECT_EQ(job.launchers[0].plan().base.step, 40);
}

}  // namespace
}  // namespace landfall
