// one-sided-latency: what rank 0 waits for one word, alone and beside another rank's large puts.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/clock.hpp"
#include "bench/step_loop.hpp"
#include "landfall/job.hpp"

namespace landfall::bench {
namespace {

constexpr std::size_t kLargeBytes = 64 << 20;
constexpr int kSamples = 201;

/// Each sample is the mean of `calls`, since the clock takes as long as the fastest of them.
template <class Call>
double median_us(int calls, Call call) {
  std::array<Duration, kSamples> times{};
  for (Duration& time : times) {
    const Time start = clock_now();
    for (int i = 0; i < calls; ++i) call();
    time = clock_now() - start;
  }
  std::ranges::sort(times);
  return rounded(std::chrono::duration<double, std::micro>(times[kSamples / 2]).count() / calls);
}

int run() {
  Job job;
  const int far = job.size() - 1;
  if (job.nodes() < 2 || job.node_of(1) != job.node_of(0) ||
      job.node_of(far - 1) != job.node_of(far))
    throw std::invalid_argument("it needs two nodes of two ranks or more");
  auto word = job.allocate<std::uint64_t>(1);
  auto large = job.allocate<std::byte>(kLargeBytes);
  std::array<std::uint64_t, 1> value{};
  const auto put_and_flush = [&] {
    job.put(word.data(), value, far);
    job.flush(far);
  };

  Result result;
  if (job.rank() == 0) {
    result["get_within_node_us"] = median_us(100, [&] { job.get(value, word.data(), 1); });
    result["get_us"] = median_us(10, [&] { job.get(value, word.data(), far); });
    result["put_and_flush_us"] = median_us(10, put_and_flush);
  }
  job.world().barrier();
  if (job.rank() == 0) {
    job.wait_until(word.data(), Compare::equal, 1);
    result["put_and_flush_beside_large_us"] = median_us(1, put_and_flush);
    job.atomic_add(word.data(), 1, 1);
    print(result, true);
  } else if (job.rank() == 1) {
    const auto put_large = [&] { job.wait(job.start_put(large.data(), large, far - 1)); };
    put_large();
    job.atomic_add(word.data(), 1, 0);
    while (std::atomic_ref(word[0]).load() == 0) put_large();
  }
  job.leave();
  return 0;
}

}  // namespace
}  // namespace landfall::bench

int main() try { return landfall::bench::run(); } catch (const std::exception& error) {
  fmt::print(stderr, "one-sided-latency: {}\n", error.what());
  return 1;
}
