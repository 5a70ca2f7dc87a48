#include "bench/traffic.hpp"

#include <algorithm>
#include <array>
#include <vector>

namespace landfall::bench {
namespace {

/// The lowest rank of each node, by node.
std::vector<int> first_ranks(const Job& job) {
  std::vector<int> firsts(job.nodes());
  for (int rank = job.size() - 1; rank >= 0; --rank) firsts[job.node_of(rank)] = rank;
  return firsts;
}

/// Reads the count of votes while it stands still. A node cannot vote without its first rank, so
/// those ranks wait for each other after reading, by one-sided calls, which take no vote.
class StillCounter {
 public:
  explicit StillCounter(Job& job)
      : job_(job), firsts_(first_ranks(job)), arrivals_(job.allocate<std::uint64_t>(1)) {}

  /// Call right after a collective. Returns 0 on all but each node's first rank.
  std::uint64_t read() {
    if (firsts_[job_.node()] != job_.rank()) return 0;
    const std::uint64_t messages = job_.counters().control_messages;
    ++reads_;
    if (job_.rank() == 0) {
      job_.wait_until(arrivals_.data(), Compare::at_least, reads_ * (firsts_.size() - 1));
      for (const int first : firsts_) {
        if (first != 0) job_.atomic_add(arrivals_.data(), 1, first);
      }
    } else {
      job_.atomic_add(arrivals_.data(), 1, 0);
      job_.wait_until(arrivals_.data(), Compare::at_least, reads_);
    }
    return messages;
  }

 private:
  Job& job_;
  std::vector<int> firsts_;
  Buffer<std::uint64_t> arrivals_;
  std::uint64_t reads_ = 0;
};

}  // namespace

bool is_first_of_node(const Job& job) { return first_ranks(job)[job.node()] == job.rank(); }

Result traffic_totals(Job& job) {
  const Counters node = is_first_of_node(job) ? job.counters() : Counters{};
  std::array totals = {node.udp_bytes, node.datagrams,  node.resent,
                       node.reordered, node.duplicates, node.rejected};
  job.world().allreduce(totals, Reduction::sum);
  return {{"udp_bytes", totals[0]}, {"datagrams", totals[1]},  {"resent", totals[2]},
          {"reordered", totals[3]}, {"duplicates", totals[4]}, {"rejected", totals[5]}};
}

std::uint64_t max_control_messages(Job& job, const std::function<void()>& step) {
  StillCounter counter(job);
  job.world().barrier();
  const std::uint64_t before = counter.read();
  step();
  return job.world().allreduce(counter.read() - before, Reduction::max);
}

}  // namespace landfall::bench
