#include <fcntl.h>
#include <sys/wait.h>

#include <cmath>
#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "base/copy.hpp"
#include "base/fd.hpp"
#include "base/log.hpp"
#include "base/queue.hpp"
#include "base/reduce.hpp"
#include "base/silence.hpp"
#include "base/waiting.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

RC_GTEST_PROP(Copy, WritesItsRangeAndNothingElseAtAnyAlignment, (bool streams)) {
  const std::vector<std::byte> source = noise(1100, 1);
  const Bytes part =
      Bytes(source).subspan(between(0, 64), between(0, 1) ? between(0, 9) : between(0, 1000));
  const std::size_t at = between(0, 128);
  std::vector<std::byte> actual = noise(1200, 2);
  std::vector<std::byte> wanted = actual;
  std::ranges::copy(part, &wanted[at]);
  (streams ? stream_copy : word_safe_copy)(&actual[at], part);
  finish_streaming();
  RC_ASSERT(actual == wanted);
}

RC_GTEST_PROP(Fits, NeverOverflows,
              (std::uint64_t offset, std::uint64_t count, std::uint64_t size)) {
  std::uint64_t end = 0;
  const bool wraps = __builtin_add_overflow(offset, count, &end);
  RC_ASSERT(fits(offset, count, size) == (!wraps && end <= size));
}

RC_GTEST_PROP(Queue, BehavesLikeADeque, (const std::vector<int>& items)) {
  Queue<int> queue;
  std::deque<int> model;
  for (const int item : items) {
    queue.push(item);
    model.push_back(item);
    if (item % 3 != 0) continue;
    RC_ASSERT(queue.pop() == model.front());
    model.pop_front();
  }
  RC_ASSERT(queue.size() == model.size());
  for (std::size_t i = 0; i < model.size(); ++i) RC_ASSERT(queue[i] == model[i]);
}

template <class T>
T reduced(T total, T next, Reduction reduction) {
  std::array<std::byte, sizeof(T) + 1> unaligned{};
  std::memcpy(&unaligned[1], &total, sizeof total);
  reduce_into(&unaligned[1], bytes_of(next), scalar_of<T>(), reduction);
  std::memcpy(&total, &unaligned[1], sizeof total);
  return total;
}

template <class... Types>
void check_integers(std::uint64_t a, std::uint64_t b) {
  const auto check = [&]<class T>(T left, T right) {
    RC_ASSERT(size_of(scalar_of<T>()) == sizeof(T));
    RC_ASSERT(reduced(left, right, Reduction::sum) == static_cast<T>(a + b));
    RC_ASSERT(reduced(left, right, Reduction::min) == std::min(left, right));
    RC_ASSERT(reduced(left, right, Reduction::max) == std::max(left, right));
  };
  (check(static_cast<Types>(a), static_cast<Types>(b)), ...);
}

RC_GTEST_PROP(Reduce, IntegersWrapAndKeepTheirSign, (std::uint64_t a, std::uint64_t b)) {
  check_integers<std::int8_t, std::int16_t, std::int32_t, std::int64_t, std::uint8_t, std::uint16_t,
                 std::uint32_t, std::uint64_t>(scramble(a), scramble(b));
}

RC_GTEST_PROP(Reduce, ANaNOnEitherSideWins, (float number)) {
  for (const Reduction reduction : {Reduction::sum, Reduction::min, Reduction::max}) {
    RC_ASSERT(std::isnan(reduced(number, std::nanf(""), reduction)));
    RC_ASSERT(std::isnan(reduced<double>(std::nan(""), number, reduction)));
  }
}

TEST(Silence, LeavesOutTheObserversOwnStall) {
  Time now;
  Silence silence(now);
  for (int i = 1; i <= 10; ++i) EXPECT_EQ(silence.look(now += kBeatPeriod), i * kBeatPeriod);
  EXPECT_LT(silence.look(now += std::chrono::minutes(1)), 10 * kBeatPeriod + milliseconds(1000));
  silence.heard(now);
  EXPECT_EQ(silence.look(now), Duration::zero());
}

TEST(Uptime, LeavesOutAStallUnlessAnotherProcessRanMeanwhile) {
  const Time start;
  Uptime uptime(start);
  uptime.advance(start + std::chrono::minutes(1), {});
  EXPECT_EQ(uptime.since(start), kLongestGap);
  EXPECT_EQ(uptime.since(start + std::chrono::seconds(30)), Duration::zero());
  uptime.advance(start + std::chrono::minutes(2), std::chrono::seconds(2));
  EXPECT_EQ(uptime.since(start), kLongestGap + milliseconds(2350));
}

TEST(Pulse, DatesBeatsThatItSeesLateByTheirNumber) {
  const Time start;
  Pulse pulse(start);
  EXPECT_EQ(pulse.look(30, start + std::chrono::seconds(2)), 3 * kBeatPeriod);
  EXPECT_EQ(pulse.heard(), start + 3 * kBeatPeriod);
}

std::string state_of(pid_t process) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  std::string word;
  while (status >> word && word != "State:") continue;
  status >> word;
  return word;
}

TEST(Waiting, EndsOnWakingIfItsDeadlinePassedDuringAStop) {
  constexpr Duration kWait = std::chrono::seconds(2);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd out(ends[0]);
  const Fd in(ends[1]);
  const pid_t child = fork();
  if (child == 0) {
    signal(SIGHUP, SIG_IGN);  // Stopped processes of a background job may be sent one.
    _exit(wait_readable(out, clock_now() + kWait) ? 1 : 0);
  }
  // A child that is stopped before it waits would take a later deadline.
  while (state_of(child) != "S" && state_of(child) != "Z")
    std::this_thread::sleep_for(milliseconds(1));
  kill(child, SIGSTOP);
  std::this_thread::sleep_for(kWait + milliseconds(500));
  kill(child, SIGCONT);
  std::this_thread::sleep_for(kWait - milliseconds(300));
  ASSERT_EQ(write(in.get(), "", 1), 1);
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST(Log, AFullPipeDelaysTheLineButNotItsSender) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd out(ends[0]);
  const Fd in(ends[1]);
  std::string filling(fcntl(in.get(), F_GETPIPE_SZ), '.');
  ASSERT_EQ(write(in.get(), filling.data(), filling.size()), std::ssize(filling));
  const Fd real_stderr(dup(STDERR_FILENO));
  dup2(in.get(), STDERR_FILENO);

  log_without_waiting(format_log_line("node {}", 3));
  EXPECT_EQ(read(out.get(), filling.data(), filling.size()), std::ssize(filling));
  std::array<char, 64> line{};
  EXPECT_GT(read(out.get(), line.data(), line.size() - 1), 0);
  dup2(real_stderr.get(), STDERR_FILENO);
  EXPECT_STREQ(line.data(), "landfall: node 3\n");
}

}  // namespace
}  // namespace landfall::test
