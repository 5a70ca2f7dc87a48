#include <unistd.h>

#include <csignal>
#include <future>

#include "base/scope_exit.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

using Bytes = std::vector<std::uint8_t>;

/// Either side of what fits in a work request and in a staging buffer, and more than all staging.
constexpr std::array<std::size_t, 7> kSizes = {0, 1, 64, 65, 8192, 8193, 2'000'003};

TEST(Calls, PutsAndGetsOfAnySize) {
  TestJob job;
  auto heap = job.allocate<std::uint8_t>(kSizes.back() + 2);
  for (int step = 0; const std::size_t size : kSizes) {
    Bytes local(size);
    fill(local, {job.rank(), job.next(), step});
    job.put(&heap[1], local, job.next());
    std::ranges::fill(local, 0);  // The source is ours again.
    job.world().barrier();
    EXPECT_TRUE(holds(heap.subspan(1, size), {job.previous(), job.rank(), step}));
    EXPECT_EQ(heap[0] | heap[size + 1], 0);

    job.get(local, &heap[1], job.next());
    EXPECT_TRUE(holds(local, {job.rank(), job.next(), step}));
    job.world().barrier();
    ++step;
  }
}

TEST(Calls, ASignalComesAfterAllEarlierPuts) {
  TestJob job;
  constexpr std::size_t kPiece = 9000;
  auto heap = job.allocate<std::uint8_t>(8 * 2 * kPiece);
  auto signal = job.allocate<std::uint64_t>(1);
  Bytes local(2 * kPiece);
  for (int step = 0; step < 8; ++step) {
    const std::span place = heap.subspan(step * local.size(), local.size());
    fill(local, {job.rank(), job.next(), step});
    job.put(place.data(), std::span(local).first(kPiece), job.next());
    const bool adds = step % 2 == 0;
    job.put_signal(&place[kPiece], std::span(local).last(kPiece), signal.data(),
                   adds ? 1 : step + 1, job.next(), adds ? Signal::add : Signal::set);
    EXPECT_GT(job.wait_until(signal.data(), Compare::greater, step), step);
    EXPECT_TRUE(holds(place, {job.previous(), job.rank(), step}));
  }
  job.world().barrier();
  EXPECT_EQ(signal[0], 8);
}

/// In how many rounds the second of two puts to one word has lost to the first.
int rounds_overtaken(TestJob& job, bool has_fence) {
  constexpr std::size_t kRounds = 2000;
  auto words = job.allocate<std::uint64_t>(kRounds);
  for (std::uint64_t& word : std::span(words.data(), kRounds)) {
    job.put(&word, std::array<std::uint64_t, 1>{1}, job.next());
    if (has_fence) job.fence(job.next());
    job.put(&word, std::array<std::uint64_t, 1>{2}, job.next());
  }
  job.world().barrier();
  const auto overtaken = std::count(words.data(), words.data() + kRounds, 1);
  return job.world().allreduce(static_cast<int>(overtaken), Reduction::sum);
}

TEST(DefaultNetwork, ShowsAMissingFence) {
  TestJob job;
  EXPECT_GT(rounds_overtaken(job, false), 0);
  EXPECT_EQ(rounds_overtaken(job, true), 0);
}

TEST(Calls, FencesOrderOverlappingPutsGetsAndAtomics) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(3000);
  Sizes local(heap.size());
  for (int step = 0; step < 30; ++step) {
    fill(local, {job.rank(), job.next(), step});
    job.put(heap.data(), local, job.next());
    step % 2 == 0 ? job.fence(job.next()) : job.fence_all();
  }
  job.atomic_add(&heap[2999], 5, job.next());
  job.fence(job.next());
  Sizes seen(heap.size());
  job.get(seen, heap.data(), job.next());
  local.back() += 5;
  EXPECT_TRUE(seen == local);
  job.world().barrier();
}

TEST(Calls, AfterAFlushAThirdRankSeesThePut) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(2 * 5000);
  auto signal = job.allocate<std::uint64_t>(2);
  Sizes local(5000);
  for (int step = 0; step < 2; ++step) {
    fill(local, {job.rank(), 0, step});
    job.put(&heap[step * 5000], local, job.next());
    step == 0 ? job.flush(job.next()) : job.flush_all();
    job.atomic_add(&signal[step], 1, job.previous());
    job.wait_until(&signal[step], Compare::equal, 1);
    job.get(local, &heap[step * 5000], (job.rank() + 2) % job.size());
    EXPECT_TRUE(holds(local, {job.next(), 0, step}));
  }
  job.world().barrier();
}

template <class Word>
void check_atomics(TestJob& job) {
  constexpr int kTurns = 5;
  auto words = job.allocate<Word>(4);
  const int home = job.size() - 1;
  std::vector<Word> tickets;
  for (int turn = 0; turn < kTurns; ++turn) {
    job.atomic_add(&words[0], static_cast<Word>(-1), home);
    tickets.push_back(job.atomic_fetch_add(&words[1], 1, home));
  }
  const Word mine = job.rank() + 1;
  const Word swapped_out = job.atomic_swap(&words[2], mine, home);
  const Word winner = job.atomic_compare_swap(&words[3], 0, mine, home);

  std::vector<Word> all(kTurns * job.size());
  job.world().allgather(tickets, all);
  std::ranges::sort(all);
  for (std::size_t i = 0; i < all.size(); ++i) EXPECT_EQ(all[i], static_cast<Word>(i));
  std::array<Word, 4> last{};
  job.get(last, words.data(), home);
  EXPECT_EQ(last[0], static_cast<Word>(-kTurns * job.size()));
  EXPECT_EQ(job.world().allreduce(swapped_out, Reduction::sum) + last[2],
            static_cast<Word>(job.size() * (job.size() + 1) / 2));
  EXPECT_EQ(winner, last[3] == mine ? 0 : last[3]);
  job.world().barrier();
}

TEST(Calls, EachAtomicTakesEffectOnce) {
  TestJob job;
  check_atomics<std::int32_t>(job);
  check_atomics<std::uint64_t>(job);
}

/// Every put flips all the bits of the word, so any mixture of two is neither of them.
template <class Word>
void check_words_land_whole(TestJob& job) {
  constexpr Word kOnes = std::numeric_limits<Word>::max();
  auto word = job.allocate<Word>(1);
  std::atomic<bool> landed = false;
  auto torn = std::async(std::launch::async, [&] {
    int count = 0;
    while (!landed) {
      const Word seen = std::atomic_ref(word[0]).load();
      if (seen != 0 && seen != kOnes) ++count;
    }
    return count;
  });
  {
    const ScopeExit stops_watching([&] { landed = true; });
    for (int put = 0; put <= 50'000; ++put) {
      job.put(word.data(), std::array{put % 2 == 0 ? kOnes : Word{0}}, job.next());
      job.fence(job.next());
    }
    job.world().barrier();
  }
  EXPECT_EQ(torn.get(), 0) << "in a word of " << sizeof(Word) << " bytes";
  EXPECT_EQ(word[0], kOnes);
}

TEST(AlignedWords, AreNeverSeenTorn) {
  TestJob job;
  check_words_land_whole<std::uint16_t>(job);
  check_words_land_whole<std::uint32_t>(job);
  check_words_land_whole<std::uint64_t>(job);
}

TEST(Calls, ThreadsPutAndGetAtOnce) {
  TestJob job;
  auto heap = job.allocate<std::uint64_t>(4 * 4000);
  std::vector<std::future<void>> threads(4);
  for (int thread = 0; thread < 4; ++thread) {
    threads[thread] = std::async(std::launch::async, [&, thread] {
      Sizes local(4000);
      for (int step = 0; step < 4; ++step) {
        fill(local, {job.rank(), thread, step});
        job.put(&heap[thread * 4000], local, job.next());
        job.flush(job.next());
        std::ranges::fill(local, 0);
        job.get(local, &heap[thread * 4000], job.next());
        EXPECT_TRUE(holds(local, {job.rank(), thread, step}));
      }
    });
  }
  for (std::future<void>& thread : threads) thread.get();
  job.world().barrier();
}

TEST(Waiting, AFlushDoesNotWaitForTheLaterPutsOfAnotherThread) {
  const Setting slow("LANDFALL_NETWORK", "delay=50ms");
  TestJob job;
  auto word = job.allocate<std::uint64_t>(1);
  const int far = (job.rank() + job.size() / 2) % job.size();
  std::atomic<bool> flushed = false;
  job.atomic_add(word.data(), 1, far);
  auto stream = std::async(std::launch::async, [&] {
    return eventually([&] {
      job.atomic_add(word.data(), 1, far);
      return flushed.load();
    });
  });
  job.flush(far);
  job.flush_all();
  job.world().barrier();
  flushed = true;
  EXPECT_TRUE(stream.get());
  job.world().barrier();
}

TEST(Waiting, AConditionIsTriedTenTimesASecondThoughNothingLands) {
  using Clock = std::chrono::steady_clock;
  TestJob job;
  std::vector<Clock::duration> sleeps;
  Clock::time_point tried = Clock::now();
  job.wait_until([&] {
    const Clock::time_point before = std::exchange(tried, Clock::now());
    if (tried - before > milliseconds(20)) sleeps.push_back(tried - before);
    return sleeps.size() == 9;
  });
  std::ranges::sort(sleeps);
  EXPECT_LT(sleeps[4], milliseconds(100)) << "the median";
}

TEST(Waiting, AWaitingCallRunsTheHook) {
  TestJob job;
  auto word = job.allocate<std::uint64_t>(1);
  int runs = 0;
  job.while_waiting([&] { ++runs; });
  job.wait_until([&] { return runs >= 3; });
  job.while_waiting({});
  job.world().barrier();
  EXPECT_EQ(runs, 3);
}

TEST(Waiting, TheHookRunsWhileWritesKeepWakingTheCall) {
  TestJob job;
  auto words = job.allocate<std::uint64_t>(2);
  std::uint64_t* const noise = words.data();
  std::uint64_t* const stop = noise + 1;
  if (job.rank() == 0) {
    job.wait_until(noise, Compare::at_least, 1);
    int runs = 0;
    job.while_waiting([&] { ++runs; });
    job.wait_until([&] { return runs >= 100; });
    job.while_waiting({});
    job.atomic_add(stop, 1, 1);
  } else if (job.rank() == 1) {
    while (std::atomic_ref(*stop).load() == 0) job.atomic_add(noise, 1, 0);
  }
  job.world().barrier();
  EXPECT_EQ(*stop, job.rank() == 1 ? 1 : 0);
}

TEST(Waiting, ARaisedSilenceLimitOutlastsALongPause) {
  const Setting silence("LANDFALL_SILENCE", "1min");
  TestJob job;
  const pid_t victim = job.world().allreduce(job.rank() == 1 ? getpid() : 0, Reduction::sum);
  if (job.rank() == 0) {
    EXPECT_EQ(kill(victim, SIGSTOP), 0);
    std::this_thread::sleep_for(milliseconds(4500));
    kill(victim, SIGCONT);
  }
  expect_working(job.world());
}

TEST(Waiting, ASlowConditionIsNotAPausedRank) {
  TestJob job;
  auto send = job.allocate<std::uint64_t>(job.size());
  auto receive = job.allocate<std::uint64_t>(job.size());
  Plan plan = job.world().plan_alltoall(send, receive);
  if (job.rank() != 0) std::this_thread::sleep_for(milliseconds(100));
  plan.start();
  job.wait_until([&] {
    if (job.rank() == 0) std::this_thread::sleep_for(milliseconds(4000));
    return true;
  });
  EXPECT_NO_THROW(plan.wait());
}

}  // namespace
}  // namespace landfall::test
