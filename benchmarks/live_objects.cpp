// What it costs to make, use and free one more buffer, team or plan, by how many are alive.
//   landfall run --nodes 2 --ranks-per-node 2 --network none -- live-objects
#include <fmt/format.h>

#include <chrono>
#include <landfall/landfall.hpp>
#include <vector>

namespace {

using landfall::Job;

/// Microseconds a call.
template <class Work>
double time_each(std::size_t count, Work work) {
  const auto start = std::chrono::steady_clock::now();
  for (std::size_t i = 0; i < count; ++i) work(i);
  const std::chrono::duration<double, std::micro> all = std::chrono::steady_clock::now() - start;
  return all.count() / static_cast<double>(count);
}

template <class Make, class Use>
void measure(const Job& job, const char* what, std::size_t usual, Make make, Use use) {
  constexpr std::size_t kUses = 2000;
  for (const std::size_t count : {usual, 10 * usual}) {
    std::vector<decltype(make())> alive;
    const double making = time_each(count, [&](std::size_t) { alive.push_back(make()); });
    const double running = time_each(kUses, [&](std::size_t i) { use(alive[i * count / kUses]); });
    const double freeing = time_each(count, [&](std::size_t) { alive.pop_back(); });
    if (job.rank() != 0) continue;
    fmt::print("{:<18}{:>8}{:>10.2f}{:>10.2f}{:>10.2f}\n", what, count, making, running, freeing);
  }
}

}  // namespace

int main() try {
  Job job;
  const landfall::Team& world = job.world();
  const auto send = job.allocate_private<int>(job.size());
  const auto receive = job.allocate_private<int>(job.size());
  const auto exchange = [&](const landfall::Buffer<int>& to) { world.alltoall(send, to); };
  if (job.rank() == 0)
    fmt::print("{:<18}{:>8}{:>10}{:>10}{:>10}\n", "us each", "alive", "make", "step", "free");
  measure(
      job, "private buffers", 50'000, [&] { return job.allocate_private<int>(job.size()); },
      exchange);
  measure(
      job, "symmetric buffers", 2000, [&] { return job.allocate<int>(job.size()); }, exchange);
  measure(
      job, "teams", 2000, [&] { return world.split(0, 0).value(); },
      [&](const landfall::Team& team) { team.alltoall(send, receive); });
  measure(
      job, "plans", 2000, [&] { return world.plan_alltoall(send, receive); },
      [](landfall::Plan& plan) {
        plan.start();
        plan.wait();
      });
  measure(
      job, "released plans", 200,
      [&] {
        auto area = job.allocate_private<int>(job.size());
        landfall::Plan plan = world.plan_alltoall(send, area);
        plan.release();
        return std::pair(std::move(area), std::move(plan));
      },
      [](auto& each) {
        each.second.start();
        each.second.wait();
        each.second.release();
      });
} catch (const std::exception& error) {
  landfall::print_failure("live-objects", error.what());
  return 1;
}
