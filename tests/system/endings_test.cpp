#include <ctime>

#include "base/scope_exit.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

/// Waits for the failure, without a call that could be the first to cause it.
void expect_abort(Job& job, std::string_view words) {
  EXPECT_TRUE(fails(Code::rank_aborted, words, [&] { job.wait_until([] { return false; }); }));
}

TEST(Endings, AfterLeavingEveryCallIsRefused) {
  TestJob job;
  auto word = job.allocate<int>(1);
  job.leave();
  job.leave();
  EXPECT_TRUE(fails(Code::invalid_argument, "has left", [&] { job.world().barrier(); }));
  EXPECT_TRUE(fails(Code::invalid_argument, "has left", [&] { job.put(word.data(), word, 0); }));
}

TEST(Endings, AnAbortReachesAllWithItsReasonRankAndStep) {
  Job job(bootstrap());
  job.world().barrier();
  if (job.rank() == 1) job.abort("out of coffee");
  try {
    job.world().barrier();
    ADD_FAILURE() << "the barrier succeeded";
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("out of coffee"));
    EXPECT_EQ(error.code(), Code::rank_aborted);
    EXPECT_EQ(error.rank(), 1);
    EXPECT_EQ(error.node(), job.node_of(1));
    EXPECT_EQ(error.step(), 2);
    EXPECT_TRUE(error.ends_job());
  }
  EXPECT_TRUE(fails(Code::rank_aborted, "out of coffee", [&] { job.check(); }));
  EXPECT_TRUE(fails(Code::rank_aborted, "out of coffee", [&] { job.leave(); }));
}

/// Rank 0 succeeds and aborts, with its last vote still in the network's delay.
TEST(CrowdedEnding, ATestSeesTheVerdictOnItsStep) {
  constexpr int kCrowd = 4000;
  for (int round = 0; round < 3; ++round) {
    Job job(bootstrap());
    Plan plan = job.world().plan({});
    if (job.rank() == 0) {
      plan.start();
      plan.wait();
      job.abort("it has succeeded here");
      continue;
    }
    std::vector<Plan> crowd;
    crowd.reserve(kCrowd);
    const std::array members = {0, job.rank()};
    for (int tag = 0; tag < kCrowd; ++tag)
      crowd.push_back(job.world().subset(members, tag).start({}));
    std::this_thread::sleep_for(milliseconds(50));
    plan.start();
    EXPECT_NO_THROW(while (!plan.test()){});
    expect_abort(job, "it has succeeded here");
  }
}

/// The error of the last step waits for all the others. The time is the processor's.
TEST(LargeCrowd, FailsPromptlyAndKeepsTheVerdict) {
  constexpr std::size_t kCrowd = 20'000;
  Job job(bootstrap());
  Plan committed = job.world().plan({});
  if (job.rank() == 0) {
    committed.start();
    committed.wait();
    job.abort("it has succeeded here");
    return;
  }
  std::vector<std::byte> send(16);
  std::vector<std::byte> receive(kCrowd * send.size());
  std::vector<Plan> crowd;
  const std::array members = {0, job.rank()};
  for (std::size_t tag = 0; tag < kCrowd; ++tag) {
    const std::span part = std::span(receive).subspan(tag * send.size(), send.size());
    crowd.push_back(job.world().subset(members, tag).start({.send = send, .receive = part}));
  }
  committed.start();
  expect_abort(job, "it has succeeded here");

  const std::clock_t began = std::clock();
  for (Plan& plan : crowd) ASSERT_TRUE(fails(Code::rank_aborted, "here", [&] { plan.wait(); }));
  EXPECT_LT(std::clock() - began, CLOCKS_PER_SEC);
  EXPECT_NO_THROW(committed.wait());
}

TEST(LargeCrowd, OfOneTeamFailsPromptlyNewestFirst) {
  Job job(bootstrap());
  std::vector<Plan> queue;
  while (job.rank() == 1 && queue.size() < 30'000) queue.push_back(job.world().start({}));
  if (job.rank() == 0) return expect_abort(job, "enough");
  job.abort("enough");
  expect_abort(job, "enough");

  const std::clock_t began = std::clock();
  for (; !queue.empty(); queue.pop_back())
    ASSERT_TRUE(fails(Code::rank_aborted, "enough", [&] { queue.back().wait(); }));
  EXPECT_LT(std::clock() - began, 3 * CLOCKS_PER_SEC);
}

TEST(Endings, AnExceptionThatUnwindsTheJobAbortsIt) {
  try {
    Job job(bootstrap());
    if (job.rank() == 1) throw std::logic_error("unforeseen");
    expect_abort(job, "an exception unwound");
  } catch (const std::logic_error&) {
    EXPECT_EQ(bootstrap()->rank(), 1);
  }
}

TEST(Endings, AnExceptionThatUnwindsAStartedPlanAbortsTheJob) {
  Job job(bootstrap());
  try {
    Plan plan = job.world().plan({});
    if (job.rank() == 1) {
      plan.start();
      throw std::logic_error("unforeseen");
    }
  } catch (const std::logic_error&) {
    EXPECT_EQ(job.rank(), 1);
  }
  expect_abort(job, "an exception unwound a started plan");
}

/// Rank 1 throws past a plan that the others start, and they must get `code`.
void unwind_past_a_plan(Job& job, Code code, std::string_view words) {
  Plan plan = job.world().plan({});
  if (job.rank() == 1) throw std::logic_error("unforeseen");
  EXPECT_TRUE(fails(code, words, [&] { plan.start(), plan.wait(); }));
}

TEST(Endings, AnExceptionThatUnwindsAPlanAndThenTheJobIsNoMismatch) {
  const Setting silence("LANDFALL_SILENCE", "1min");
  try {
    Job job(bootstrap());
    const ScopeExit dawdles([] { std::this_thread::sleep_for(milliseconds(500)); });
    unwind_past_a_plan(job, Code::rank_aborted, "an exception unwound its Job");
  } catch (const std::logic_error&) {
    EXPECT_EQ(bootstrap()->rank(), 1);
  }
}

TEST(Endings, AnExceptionThatIsSlowToReachTheJobIsNoMismatch) {
  try {
    Job job(bootstrap());
    const ScopeExit dawdles([&] {
      if (job.rank() == 1) std::this_thread::sleep_for(milliseconds(2500));
    });
    unwind_past_a_plan(job, Code::rank_aborted, "an exception unwound its Job");
  } catch (const std::logic_error&) {
    EXPECT_EQ(bootstrap()->rank(), 1);
  }
}

TEST(Endings, AnExceptionThatWaitsForThePlansMembersIsAMismatch) {
  TestJob job;
  const auto began = std::chrono::steady_clock::now();
  try {
    const ScopeExit meets([&] { job.world().barrier(); });
    unwind_past_a_plan(job, Code::mismatch, "destroying the plan");
  } catch (const std::logic_error&) {
    EXPECT_EQ(job.rank(), 1);
  }
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(20));
}

TEST(Endings, AnExceptionThatUnwindsAPlanOnAThreadThatEndsIsAMismatch) {
  TestJob job;
  std::jthread([&] {
    try {
      unwind_past_a_plan(job, Code::mismatch, "destroying the plan");
    } catch (const std::logic_error&) {
      EXPECT_EQ(job.rank(), 1);
    }
  }).join();
  bootstrap()->allgather("");
}

TEST(Endings, AnExceptionThatUnwindsOnlyAPlanIsAMismatch) {
  for (const bool leaves_at_once : {false, true}) {
    const Setting silence("LANDFALL_SILENCE", leaves_at_once ? "1min" : "3s");
    TestJob job;
    try {
      unwind_past_a_plan(job, Code::mismatch, "destroying the plan");
    } catch (const std::logic_error&) {
      EXPECT_EQ(job.rank(), 1);
    }
    if (!leaves_at_once) bootstrap()->allgather("");
  }
}

TEST(Endings, AHookThatThrowsAbortsTheJob) {
  Job job(bootstrap());
  if (job.rank() == 1) {
    job.while_waiting([] { throw std::logic_error("unforeseen"); });
    EXPECT_THROW(job.world().barrier(), std::logic_error);
  }
  expect_abort(job, "the hook of while_waiting threw");
}

TEST(Endings, AHookThatThrowsInADestructorAbortsTheJob) {
  for (const bool in_a_plan : {false, true}) {
    Job job(bootstrap());
    Plan plan = job.world().plan({});
    if (job.rank() == 1) {
      job.while_waiting([] { throw "no std::exception"; });
      if (in_a_plan) plan.start();
    } else {
      expect_abort(job, "the hook of while_waiting threw");
    }
  }
}

TEST(Endings, TheLibrarysOwnErrorIsNamedWhenItUnwindsTheJob) {
  try {
    Job job(bootstrap());
    if (job.rank() == 1) job.flush(-7);
    expect_abort(job, "unwound its Job after this error: `target` is -7");
  } catch (const Error& error) {
    EXPECT_EQ(bootstrap()->rank(), 1);
    EXPECT_EQ(error.code(), Code::invalid_argument);
  }
}

TEST(Endings, AnErrorThatWasHandledIsNotBlamedForALaterException) {
  try {
    Job job(bootstrap());
    EXPECT_TRUE(fails(Code::invalid_argument, "`target`", [&] { job.flush(-7); }));
    if (job.rank() == 1) throw std::logic_error("unforeseen");
    job.wait_until([] { return false; });
  } catch (const std::logic_error&) {
    EXPECT_EQ(bootstrap()->rank(), 1);
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), testing::EndsWith("an exception unwound its Job (verdict agreed)"));
  }
}

TEST(Endings, DestroyingABufferUnderAnOpenRegionAbortsTheJob) {
  Job job(bootstrap());
  auto send = job.allocate<int>(job.size());
  auto receive = job.allocate<int>(job.size());
  Plan plan = job.world().plan_alltoall(send, receive);
  plan.release();
  bootstrap()->allgather("");  // Or the abort could fail another rank's release.
  if (job.rank() == 1) receive = {};
  expect_abort(job, "a buffer was freed");
}

TEST(Endings, ACommittedStepSucceedsAfterTheFailureAndAFailedOneNeverDoes) {
  Job job(bootstrap());
  auto send = job.allocate<std::uint64_t>(job.size());
  auto receive = job.allocate<std::uint64_t>(job.size());
  Plan committed = job.world().plan_alltoall(send, receive);
  Plan doomed = job.world().plan({});
  fill_alltoall(job.world(), send, 1);
  if (job.rank() != 1) doomed.start();
  committed.start();
  if (job.rank() == 1) {
    committed.wait();
    job.abort("enough");
    return;
  }
  expect_abort(job, "enough");
  committed.wait();
  EXPECT_TRUE(holds_alltoall(job.world(), receive, 1));
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { doomed.wait(); }));
  EXPECT_TRUE(fails(Code::rank_aborted, "enough", [&] { doomed.test(); }));
}

TEST(Endings, AStepThatFailsInItsPlansDestructorAbortsTheJob) {
  Job job(bootstrap());
  {
    Plan plan = job.world().plan({});
    if (job.rank() == 1) plan.start();
  }
  expect_abort(job, "the last step of a destroyed plan failed");
}

TEST(Endings, LeavingMismatchesAnotherCallOfTheWorld) {
  Job job(bootstrap());
  EXPECT_TRUE(fails(Code::mismatch, "leave",
                    [&] { job.rank() == 1 ? job.leave() : job.world().barrier(); }));
  expect_abort(job, "leave");
}

/// Rank 1 leaves, while the others wait for it in `call`.
void expect_no_hang(Job& job, const std::function<void()>& call) {
  EXPECT_TRUE(fails(Code::rank_aborted, "waits for rank 1, which is leaving",
                    [&] { job.rank() == 1 ? job.leave() : call(); }));
}

/// The path's jitter passes for congestion, as long as the others talk.
TEST(LeavingAmidJitter, EndsABarrierOfAnotherTeam) {
  Job job(bootstrap());
  expect_no_hang(job, [&] {
    if (job.rank() == 0) return job.world().subset(std::array{0, 1}).barrier();
    const Team rest = job.world().subset(std::array{2, 3, 4});
    Sizes send(rest.size());
    Sizes receive(rest.size());
    for (int round = 0; round < 60; ++round) rest.alltoall(send, receive);
  });
}

TEST(Leaving, EndsAnExchangeOfAnotherTeam) {
  Job job(bootstrap());
  expect_no_hang(job, [&] { expect_working(copy_of_world(job)); });
}

TEST(Leaving, EndsABarrierOfAnotherTeam) {
  Job job(bootstrap());
  expect_no_hang(job, [&] { copy_of_world(job).barrier(); });
}

TEST(LeavingAPlan, ThatItDestroyedIsAMismatchHoweverLateAThirdMemberIs) {
  Job job(bootstrap());
  const Plan kept = job.world().plan({});
  std::vector<Team> teams;
  while (teams.size() < 2000) teams.push_back(job.world().subset(std::vector{job.rank()}));
  std::vector<int> send(job.size());
  std::vector<int> receive(job.size());
  if (Plan plan = job.world().plan_alltoall(send, receive); job.rank() != 0) {
    if (job.rank() == 2) std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    plan.start();
    EXPECT_TRUE(fails(Code::mismatch, "destroying the plan", [&] { plan.wait(); }));
  }
  job.leave();
}

TEST(LeavingAPlan, EndsAStepThatItReleasedButNeverStarted) {
  Job job(bootstrap());
  Plan plan = job.world().plan({});
  plan.release();
  expect_no_hang(job, [&] {
    plan.start();
    eventually([&] { return plan.test(); });
  });
}

}  // namespace
}  // namespace landfall::test
