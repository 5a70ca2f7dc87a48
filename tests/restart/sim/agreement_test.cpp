#include <gtest/gtest.h>

#include "scripted_job.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using scripted::Job;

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
  EXPECT_TRUE(job.launchers[1].votes().has_settled_votes()) << job.launchers[1].status().cause;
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
  EXPECT_TRUE(job.launchers[1].votes().has_settled_votes()) << job.launchers[1].status().cause;
}

/// Launcher 1 of two has the only vote and a dead data cable, so its twin on machine 2 must run.
Job job_that_needs_a_loan() {
  Job job(5, false, 2, 0);
  job.launchers[1].links().note_data_network({.unreachable = {1}});
  job.fail(0);
  job.fail(1);
  job.boot(1);
  return job;
}

TEST(LentVotes, LetNoSecondAttemptRun) {
  Job job = job_that_needs_a_loan();
  job.is_lost = [](const Status& news, int to) {
    return news.history.ballot > 1 && to % 2 == 1 && news.incarnation % 2 == 1;
  };
  job.run_for(10s);
  ASSERT_TRUE(job.launchers[2].votes().has_settled_votes());
  job.boot(0);
  job.run_for(20s);
  EXPECT_EQ(job.phase(1), LauncherPhase::idle);
  EXPECT_EQ(job.phase(3), LauncherPhase::idle);
}

TEST(LentVotes, ReturnFromAPlanThatNeverBegan) {
  Job job = job_that_needs_a_loan();
  job.is_lost = [](const Status& news, int) { return news.incarnation == 2 && news.ballot > 1; };
  job.run_for(10s);
  ASSERT_EQ(job.launchers[1].status().ballot, 2);
  ASSERT_EQ(job.phase(0), LauncherPhase::idle);
  job.is_lost = [](const Status&, int) { return false; };
  job.run_for(10s);
  EXPECT_TRUE(job.launchers[2].votes().has_settled_votes());
}

/// After a cut, calls get through one by one. Each that was unanswered is made afresh within 3 s.
TEST(Twins, LeaveItsPlaceToALauncherThatIsHeardWithinOneCall) {
  Job job(5, false, 3, 0);
  job.paused = 1;
  job.run_for(6s);
  job.boot(1);
  job.run_for(1s);
  for (int launcher = 0; launcher < 3; ++launcher) job.fail(launcher);
  job.run_for(2900ms);
  job.paused = -1;
  job.run_for(5s);
  EXPECT_TRUE(job.launchers[1].votes().has_settled_votes());
  EXPECT_EQ(job.phase(3), LauncherPhase::idle);
}

/// It would count among the K + 1 who remember the job, of which one must have been in it.
TEST(OperatorsWord, IsNotBackedByALauncherThatOnlyWatchedItsTwinRun) {
  Job job(5, false, 2, 0);
  job.boot(0);
  job.run_for(5s);
  EXPECT_FALSE(job.launchers[2].status().caught_up);
}

/// Three nodes and a spare have three votes. A word that stayed would later cast a twin's vote.
TEST(OperatorsWord, EndsOnceTheJobRunsEvenWithoutAVote) {
  const std::deque<AttemptAgreement> launchers = Job(5, true).launchers;
  ASSERT_TRUE(launchers[0].votes().has_settled_votes());
  ASSERT_FALSE(is_on(*launchers[0].status().roll, 3, launchers[3].status().vote.id));
  for (const AttemptAgreement& each : launchers) EXPECT_FALSE(each.status().vouches);
}

/// Such a job is never restarted, so the spare has nothing to wait for.
TEST(Shutdowns, EndTheSpareTooIfAllRanksLeaveInGoodOrder) {
  Job job(5);
  for (int member = 0; member < 3; ++member) job.launchers[member].leaving().note_shutdown();
  for (int member = 0; member < 3; ++member) {
    job.fail(member, {.stored = {}, .holdings = {}, .ranks_have_left = true});
    job.run_for(100ms);
  }
  EXPECT_TRUE(job.launchers[0].is_over());
  for (int launcher = 1; launcher < 4; ++launcher)
    EXPECT_EQ(job.phase(launcher), LauncherPhase::failed) << launcher;
}

/// Tells a launcher to end, and passes its holdings to the heir that it finds.
void shut_down(Job& job, int index) {
  AttemptAgreement& leaver = job.launchers[index];
  leaver.leaving().note_shutdown();
  job.run_for(500ms);
  const std::optional<LauncherId> id = leaver.leaving().heir();
  ASSERT_TRUE(id) << index;
  AttemptAgreement& heir = job.launchers[id->incarnation - 1];
  ASSERT_TRUE(heir.leaving().may_inherit_from(leaver.status().id()));
  std::vector<Holding> holdings = leaver.status().holdings;
  for (const Holding& own : heir.status().holdings)
    std::ranges::copy(own.places, std::back_inserter(holdings.at(0).places));
  heir.leaving().note_inheritance(leaver.status().id(), holdings);
  leaver.leaving().note_answer(HeirAnswer::has_all);
  job.run_for(2s);
}

/// Launcher 0 returns last, so no attempt runs in between. Of seven, the last is a follower.
TEST(Shutdowns, OfAllLaunchersInTurnKeepTheCheckpoint) {
  for (const int places : {3, 7}) {
    Job job(5, false, places, 0);
    const Checkpoint saved{{1, 1}, 40};
    const auto start_again = [&](int rank) {
      job.boot_successor(rank);
      job.run_for(1s);
    };
    for (int rank = 0; rank < places; ++rank)
      job.fail(rank, {.stored = saved, .holdings = {{saved.id, rank, {rank}}}});
    for (int rank = 0; rank < places; ++rank) {
      shut_down(job, rank);
      if (rank != 0) start_again(rank);
    }
    start_again(0);
    job.run_for(10s);
    EXPECT_EQ(job.launchers.back().status().phase, LauncherPhase::running) << places;
    EXPECT_EQ(job.launchers.back().plan().base.step, 40) << places;
  }
}

/// The ranks of launcher 1 take long to end. Of eight launchers, it is a follower.
TEST(Shutdowns, OfAllAtOnceLetThemExitTogetherAndWithoutDelay) {
  for (const int places : {3, 7}) {
    Job job(5, false, places, 1);
    const Checkpoint saved{{1, 1}, 40};
    const auto reap = [&](int rank) {
      job.fail(rank, {.stored = saved, .holdings = {{saved.id, rank, {rank}}}});
    };
    job.launchers[places].leaving().note_shutdown();
    job.run_for(500ms);
    for (int rank = 0; rank < places; ++rank) {
      job.launchers[rank].leaving().note_shutdown();
      if (rank != 1) reap(rank);
    }
    job.run_for(1s);
    EXPECT_TRUE(std::ranges::none_of(job.launchers, &AttemptAgreement::is_over)) << places;
    const std::string sent = encode(job.launchers[1].status());
    EXPECT_TRUE(StatusReader(places, places + 1).read(sent).value().will.is_stranded);
    reap(1);
    job.run_for(100ms);
    EXPECT_TRUE(std::ranges::all_of(job.launchers, &AttemptAgreement::is_over)) << places;
    EXPECT_EQ(job.launchers[0].leaving().last_checkpoint().step, 40) << places;
  }
}

TEST(Shutdowns, LetNoLauncherThatMeetsOnlyLeaversBeginAfresh) {
  Job job(5, false, 3, 0);
  for (int rank = 0; rank < 3; ++rank) {
    job.launchers[rank].leaving().note_shutdown();
    job.fail(rank);
    job.boot(rank);
  }
  job.run_for(10s);
  EXPECT_FALSE(job.launchers.back().plan().is_first);
}

TEST(Shutdowns, LetNoMemberBeginAfreshOnceASpareThatMetALeaverHasGivenUp) {
  Job job(5);
  job.boot(3, true);
  for (int rank = 0; rank < 4; ++rank) {
    job.launchers[rank].leaving().note_shutdown();
    if (rank < 3) job.fail(rank);
  }
  job.is_lost = [](const Status& news, int to) { return news.incarnation == 5 && to < 4; };
  job.run_for(10s);
  job.is_lost = [](const Status& news, int) { return news.incarnation < 5; };
  for (int rank = 0; rank < 3; ++rank) job.boot(rank);
  job.run_for(job.rules.patience + 10s);
  ASSERT_EQ(job.phase(4), LauncherPhase::left);
  EXPECT_TRUE(job.launchers.back().status().has_given_up());
}

TEST(Loops, ThatCatchUpAreAwaitedBeyondTheTimeout) {
  Job job(5, false, 3, 0, {}, RunId{"run.50"});
  job.paused = 1;
  for (const int rank : {0, 2}) {
    job.launchers[rank].note_dead(job.launchers[1].status().id());
    job.fail(rank);
  }
  for (int count = 1; count < 40; ++count) {
    for (const int rank : {0, 2})
      job.launchers[rank].runs().note_outsider({RunId{"run." + std::to_string(count)}, 1});
    job.run_for(3s);
  }
  EXPECT_EQ(job.phase(0), LauncherPhase::idle);
  job.run_for(job.rules.patience + 5s);
  EXPECT_TRUE(job.launchers[0].status().has_given_up()) << "the loop has stopped";
}

const Checkpoint kSaved{{1, 1}, 40};

/// Each member is left with its own piece, and with that of the node before it.
void fail_with_checkpoint(Job& job, int launcher, const Checkpoint& saved = kSaved) {
  const int ward = (launcher + job.rules.places - 1) % job.rules.places;
  job.fail(launcher, {.stored = saved, .holdings = {{saved.id, launcher, {launcher, ward}}}});
}

/// Only followers are left of the old launchers, so a new follower meets none of them.
TEST(Interrupts, OfAReturnedFollowerEndNoOther) {
  Job job(5, false, 8, 0);
  for (int rank = 0; rank < 8; ++rank) rank < 6 ? job.kill(rank) : job.fail(rank);
  job.is_lost = [&](const Status& news, int to) {
    const Succession succession = job.rules.succession();
    return !succession.is_standing(news.launcher) &&
           !succession.is_standing(job.launchers[to].status().launcher);
  };
  for (int rank = 0; rank < 6; ++rank) job.boot(rank);
  job.run_for(5s);
  job.launchers[9].note_interrupt("interrupted by SIGINT");
  job.run_for(1s);
  EXPECT_EQ(job.phase(9), LauncherPhase::left);
  for (const int each : {6, 7, 8, 10, 11, 12, 13})
    EXPECT_EQ(job.phase(each), LauncherPhase::idle) << each;
}

TEST(Shutdowns, AfterTheRanksHaveLeftKeepTheCheckpointForARestart) {
  Job job(5, false, 3, 2);
  for (const int rank : {1, 2}) {
    job.launchers[rank].leaving().note_shutdown();
    job.fail(rank, {.stored = kSaved,
                    .holdings = {{kSaved.id, rank, {rank, rank - 1}}},
                    .ranks_have_left = true});
  }
  for (const int rank : {1, 2}) shut_down(job, rank);
  fail_with_checkpoint(job, 0);
  job.run_for(10s);
  EXPECT_EQ(job.launchers[0].plan().base.step, kSaved.step) << job.launchers[0].status().cause;
}

TEST(Interrupts, OfAnHeirLetItHandOnItsPieces) {
  Job job(5);
  job.launchers[1].leaving().note_shutdown();
  job.kill(2);
  for (const int rank : {0, 1}) fail_with_checkpoint(job, rank);
  shut_down(job, 1);
  ASSERT_FALSE(job.launchers[3].status().holdings.empty());
  job.launchers[3].note_interrupt("interrupted by SIGINT");
  job.run_for(500ms);
  EXPECT_EQ(job.launchers[3].leaving().heir(), job.launchers[0].status().id());
}

/// Launcher 0 stalls between each plan and its message, for longer than its first turn lasts.
void run_beside_slow_proposer(Job& job, Duration time, const std::function<void()>& each_tick) {
  std::deque<std::tuple<Time, Status, int>> held;
  job.is_lost = [&](const Status& news, int to) {
    if (news.launcher != 0) return false;
    held.emplace_back(job.now + (news.proposal ? 400ms : 0ms), news, to);
    return true;
  };
  for (const Time end = job.now + time; job.now < end; job.run_for(10ms)) {
    for (; !held.empty() && std::get<Time>(held.front()) <= job.now; held.pop_front())
      job.launchers[std::get<int>(held.front())].receive(std::get<Status>(held.front()));
    job.paused = held.empty() ? -1 : 0;
    each_tick();
  }
}

TEST(RivalPlans, EndOnceASlowProposerIsAwaited) {
  Job job(5, false, 3, 0);
  for (const int rank : {0, 1, 2}) job.fail(rank);
  run_beside_slow_proposer(job, 20s, [] {});
  for (const int rank : {0, 1, 2}) EXPECT_EQ(job.phase(rank), LauncherPhase::running) << rank;
}

/// As a DataProbe does, these take a second to find the dead link whenever they are needed anew.
TEST(RivalPlans, ForATrialLeaveTheDeadLinkKnown) {
  Job job(5, false, 3, 0);
  job.launchers.clear();
  job.rules.has_fixed_ports = true;
  for (const int rank : {0, 1, 2}) job.boot(rank);
  job.run_for(10s);
  for (const int rank : {0, 1, 2}) fail_with_checkpoint(job, rank);
  job.launchers[0].links().note_data_network({.unreachable = {2}});
  std::array<Time, 3> knows_at{};
  run_beside_slow_proposer(job, 3 * job.rules.patience, [&] {
    for (const int rank : {0, 1, 2}) {
      LinkSurvey& links = job.launchers[rank].links();
      if (!links.needs_results()) knows_at[rank] = job.now + 1s;
      const bool knows = job.now >= knows_at[rank] && rank != 1;
      links.note_data_network({.unreachable = knows ? Incarnations{2} : Incarnations{}});
    }
  });
  ASSERT_EQ(job.phase(0), LauncherPhase::running);
  EXPECT_TRUE(job.launchers[0].plan().is_trial);
}

TEST(Growth, AwaitsAnInvitedLauncherThatIsSlowToBeHeard) {
  Job job(5, false, 3, 0);
  job.launchers.clear();
  job.rules.slack = 1;
  for (const int rank : {0, 1, 2}) job.boot(rank);
  job.run_for(10s);
  job.kill(2);
  for (const int rank : {0, 1}) job.fail(rank);
  job.run_for(10s);
  job.boot_successor(2);
  job.run_for(5s);
  ASSERT_TRUE(job.launchers[0].pace().wants_to_grow());
  job.launchers[3].links().note_data_network({.unreachable = {2}});
  job.run_for(500ms);
  for (const int rank : {0, 1})
    job.fail(rank, {.stored = {}, .holdings = {}, .have_stopped_to_move = true});
  job.run_for(1s);
  job.launchers[3].links().note_data_network({});
  job.run_for(5s);
  EXPECT_EQ(job.launchers[0].plan().members.size(), 3U);
}

/// Launcher 2 may be started again behind the cut, and has its vote there.
TEST(CutOffMembers, MayBeReplacedWithTheVoteOfOneThatHasExited) {
  Job job(5, false, 2, 1);
  job.kill(2);
  job.run_for(10s);
  EXPECT_FALSE(job.launchers[1].old_ranks().may_be_replaced());
  job.parted = {0, 1};
  job.run_for(6s);
  EXPECT_TRUE(job.launchers[1].old_ranks().may_be_replaced());
}

/// Launcher 2 is cut off while the other members hand their pieces to the spare.
TEST(Twins, DoNotAnswerForASpareThatMayBeAnHeir) {
  Job job(5);
  job.is_lost = [](const Status& news, int to) { return news.launcher == 2 || to == 2; };
  for (const int rank : {0, 1}) job.launchers[rank].leaving().note_shutdown();
  for (const int rank : {0, 1, 2}) fail_with_checkpoint(job, rank);
  job.run_for(4s);
  for (const int rank : {0, 1}) job.boot_successor(rank);
  job.boot(3);
  job.dead = {0, 1};
  job.is_lost = [](const Status& news, int to) { return news.incarnation == 4 || to == 3; };
  job.run_for(job.rules.patience / 2);
  EXPECT_EQ(job.phase(2), LauncherPhase::idle) << job.launchers[2].status().cause;
}

/// Of seven, launcher 1 is a follower, and only the coordinators can tell it how the job has ended.
TEST(Shutdowns, EndAlthoughALeaversRanksHadSucceeded) {
  Job job(5, false, 7, 0);
  const Succession succession = job.rules.succession();
  ASSERT_FALSE(succession.is_standing(1));
  job.is_lost = [&](const Status& news, int to) {
    return !succession.is_standing(news.launcher) && !succession.is_standing(to);
  };
  job.run_for(10s);
  const Reaping left{.stored = {}, .holdings = {}, .ranks_have_left = true};
  job.launchers[1].note_reaped(left);
  for (int rank = 0; rank < 7; ++rank) {
    if (rank == 1 || succession.is_standing(rank)) job.launchers[rank].leaving().note_shutdown();
    if (rank != 1) job.fail(rank, left);
  }
  job.run_for(3 * job.rules.patience);
  for (int rank = 0; rank < 7; ++rank) EXPECT_TRUE(is_final(job.phase(rank))) << rank;
}

TEST(Followers, DoNotGiveUpWithTheWordsOfAGuideThatHasYetToHearThem) {
  Job job(5, false, 7, 0);
  Status guide = job.launchers[0].status();
  guide.phase = LauncherPhase::idle;
  guide.outlook = {};
  guide.outlook.last_words.cause = "the checkpoint is lost";
  job.dead = {0, 2, 3, 4, 5, 6};
  fail_with_checkpoint(job, 1);
  job.run_for(job.rules.patience + job.rules.silence - 500ms);
  job.launchers[1].receive(guide);
  job.run_for(1s);
  EXPECT_EQ(job.phase(1), LauncherPhase::idle) << job.launchers[1].status().cause;
}

TEST(FinishedJobs, HaveTheirPiecesAwaitedButNotForEver) {
  Job job(5, false, 8, 2);
  const Checkpoint passed{.id = {1, 1}, .names = {7}, .sequel = {.is_passed = true}};
  job.is_lost = [](const Status& news, int) { return news.launcher == 1 || news.launcher == 2; };
  for (const int rank : {0, 3, 4, 5, 6, 7}) fail_with_checkpoint(job, rank, passed);
  job.run_for(job.rules.patience - 1s);
  EXPECT_EQ(job.phase(0), LauncherPhase::idle);
  for (int second = 0; second < 15; ++second) {
    for (AttemptAgreement& each : job.launchers)
      each.links().note_data_network({.is_conclusive = true});
    job.run_for(1s);
  }
  EXPECT_TRUE(job.launchers[0].votes().has_settled_votes()) << job.launchers[0].status().cause;
  EXPECT_EQ(job.launchers[0].plan().base.names, passed.names);
}

TEST(FinishedJobs, ThatAreLostLeaveLaunchersTimeToComeBack) {
  Job job(5, false, 3, 0);
  for (const int rank : {1, 2}) job.kill(rank);
  fail_with_checkpoint(job, 0, {.id = {1, 1}, .sequel = {.is_passed = true}});
  job.run_for(10s);
  EXPECT_EQ(job.phase(0), LauncherPhase::idle);
  for (const int rank : {1, 2}) job.boot_successor(rank);
  job.run_for(20s);
  EXPECT_EQ(job.phase(0), LauncherPhase::running) << job.launchers[0].status().cause;
}

/// Kills the members, and starts them again on their machines.
void replace_members(Job& job) {
  job.rules.has_disk = true;
  for (int rank = 0; rank < job.rules.places; ++rank) {
    job.kill(rank);
    job.boot_successor(rank);
  }
  job.run_for(20s);
}

TEST(LoneSpares, LetTheMembersSuccessorsGoBackToTheDisk) {
  Job job(5);
  replace_members(job);
  EXPECT_EQ(job.phase(4), LauncherPhase::running);
  EXPECT_EQ(job.launchers[4].plan().restarts, 1);
}

TEST(LoneSpares, StandInForAMemberThatHasNoSuccessor) {
  for (const int places : {2, 3}) {
    Job job(5, false, places, 1);
    job.rules.has_disk = true;
    for (int rank = 0; rank < places; ++rank) job.kill(rank);
    for (int rank = 1; rank < places; ++rank) job.boot_successor(rank);
    job.run_for(20s);
    EXPECT_EQ(job.phase(places), LauncherPhase::running) << places;
  }
}

/// The hash of an unnamed job's name is 0.
TEST(LoneSpares, LetNoJobBeginAfreshThatHasHadACheckpoint) {
  Job job(5);
  const Checkpoint saved{.id = {1, 1}, .names = {0, 7}};
  job.launchers[1].traces().note_stored(saved);
  replace_members(job);
  EXPECT_EQ(job.launchers[4].plan().base.names, saved.names);
}

TEST(LoneSpares, GiveThemNoRestartBeyondTheLast) {
  Job job(1);
  for (int rank = 0; rank < 3; ++rank) job.fail(rank);
  job.run_for(10s);
  replace_members(job);
  EXPECT_EQ(job.phase(4), LauncherPhase::idle);
}

TEST(LoneSpares, LetNoJobRunAgainWhoseRanksHadLeft) {
  Job job(5);
  job.launchers[1].note_progress(RankProgress::left);
  job.run_for(10ms);
  replace_members(job);
  EXPECT_EQ(job.phase(4), LauncherPhase::idle);
}

/// Launcher 1 of two has left in good order. A spare has died before.
Job pair_after_a_shutdown(int spares) {
  Job job(5, false, 2, spares);
  if (spares > 0) job.kill(2);
  job.launchers[1].leaving().note_shutdown();
  for (const int rank : {0, 1}) fail_with_checkpoint(job, rank);
  shut_down(job, 1);
  return job;
}

TEST(Pairs, OutliveARebootInGoodOrder) {
  for (const int spares : {0, 1}) {
    Job job = pair_after_a_shutdown(spares);
    job.boot(1);
    job.run_for(10s);
    EXPECT_TRUE(job.launchers[0].votes().has_settled_votes()) << spares;
    EXPECT_EQ(job.launchers[0].plan().base.step, kSaved.step) << spares;
  }
}

/// Launcher 0 is heard by a twin and by the heir of the vote, but hears only a third newcomer.
TEST(Pairs, CastALeaversVoteOnlyOnce) {
  Job job(5, false, 2, 0);
  job.launchers[1].leaving().note_shutdown();
  for (const int rank : {0, 1}) job.fail(rank);
  job.run_for(500ms);
  job.launchers[1].leaving().note_answer(HeirAnswer::has_all);
  job.run_for(2s);
  job.launchers[0].links().note_data_network({.unreachable = {3, 4}});
  job.is_lost = [](const Status& news, int to) {
    return (news.incarnation == 3 || news.incarnation == 4) && news.ballot > 0 && to % 4 == 0;
  };
  job.boot_successor(1);
  job.boot(0);
  job.run_for(15s);
  job.boot(1);
  job.run_for(15s);
  EXPECT_EQ(std::ranges::count_if(
                job.launchers,
                [](const AttemptAgreement& each) { return each.votes().has_settled_votes(); }),
            2);
}

/// Launcher 0 sees the same if launcher 1 is cut off, and runs with a twin.
TEST(KnownIssues, APairDoesNotReplaceMachine1Unaided) {
  Job job(5, false, 2, 0);
  job.kill(1);
  fail_with_checkpoint(job, 0);
  job.boot(1);
  job.run_for(job.rules.patience + 10s);
  EXPECT_NE(job.launchers[0].status().cause.find("--predecessor-is-dead"), std::string::npos);
}

/// Launcher 0 sees the same if launcher 1 went on with the spare's successor before both died.
TEST(KnownIssues, APairWithADeadSpareReplacesNoMachine) {
  Job job(5, false, 2, 1);
  for (const int rank : {2, 1}) job.kill(rank);
  fail_with_checkpoint(job, 0);
  job.boot(1, true);
  job.run_for(job.rules.patience + 10s);
  EXPECT_NE(job.launchers[0].status().cause.find("too few launchers remember"), std::string::npos);
}

/// Both holders of a piece are lost. Their ranks may have seen the later checkpoint confirmed.
TEST(KnownIssues, ACheckpointThatAllSurvivorsStoredHidesTheOneBefore) {
  const Checkpoint later{{2, 2}, 41};
  Status replaced;
  replaced.launcher = 1;
  replaced.history = {.ballot = 1, .stored = kSaved};
  replaced.holdings = {{kSaved.id, 1, {0, 1}}};
  Status survivor;
  survivor.history = {.ballot = 2, .stored = later};
  survivor.holdings = {{kSaved.id, 0, {0, 2}}, {later.id, 0, {0, 2}}};
  EXPECT_EQ(plan_attempt({&survivor, &replaced}, {3, 1}, {}).lost, later.id);
}

/// Ranks 0 and 1 cannot reach each other, and a firewall drops every probe.
Job job_with_a_hidden_dead_pair(bool has_fixed_ports) {
  Job job(1);
  job.launchers.clear();
  job.rules.has_fixed_ports = has_fixed_ports;
  for (const int rank : {0, 1, 2, 3}) job.boot(rank);
  job.run_for(10s);
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (int rank = 0; rank < 3; ++rank) {
      job.launchers[rank].links().note_data_network({.doubtful = {1, 2, 3, 4}});
      job.fail(rank, {.stored = kSaved,
                      .holdings = {{kSaved.id, rank, {rank, (rank + 2) % 3}}},
                      .blamed_place = rank == 1 ? 0 : 1,
                      .saw_silence = true});
    }
    job.run_for(10s);
  }
  return job;
}

TEST(LastRestart, IsNotUsedByADoubtfulLink) {
  EXPECT_EQ(job_with_a_hidden_dead_pair(false).phase(3), LauncherPhase::running);
}

TEST(KnownIssues, ADeadPairThatNoProbeShowsUsesUpRestarts) {
  const Job job = job_with_a_hidden_dead_pair(true);
  EXPECT_TRUE(job.launchers[0].status().cause.ends_with("no restart is left (--max-restarts 1)"));
  EXPECT_EQ(job.launchers[3].status().history.ballot, 0);
}

/// They know just what the launchers of a new job would.
TEST(KnownIssues, LaunchersThatAllLackATraceBeginAfresh) {
  Job job(5, false, 2, 0);
  for (const int rank : {0, 1}) {
    job.launchers[rank].traces().note_stored({.id = {1, 1}, .names = {7}});
    job.kill(rank);
    job.boot(rank);
  }
  job.run_for(10s);
  EXPECT_TRUE(job.launchers.back().plan().is_first);
}

/// The next run's launcher shows all that a successor would.
TEST(KnownIssues, ARunThatReusesAnIdGetsTheCheckpointOfTheLast) {
  Job job(5, false, 2, 0);
  job.kill(1);
  fail_with_checkpoint(job, 0);
  job.boot_successor(1);
  job.run_for(10s);
  EXPECT_EQ(job.launchers.back().plan().base.step, kSaved.step);
}

}  // namespace
}  // namespace landfall
