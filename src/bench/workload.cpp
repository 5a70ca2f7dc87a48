#include "bench/workload.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/hash.hpp"
#include "bench/stamp.hpp"

namespace landfall::bench {
namespace {

using enum BenchOperation;

/// The target of a block that every rank receives.
constexpr int kEveryone = -1;

double unit_interval(std::uint64_t word) { return std::ldexp(static_cast<double>(word), -64); }

/// A weight for each rank, with mean 1, that follows a Zipf law over a seeded order of the ranks.
std::vector<double> zipf_weights(int ranks, double exponent, std::uint64_t seed) {
  std::vector<int> order(ranks);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](int rank) { return hash_of(seed, rank, 0); });
  std::vector<double> weights(ranks);
  for (int place = 0; place < ranks; ++place)
    weights[order[place]] = std::pow(place + 1, -exponent);
  const double mean = std::accumulate(weights.begin(), weights.end(), 0.0) / ranks;
  for (double& weight : weights) weight /= mean;
  return weights;
}

/// Sizes and names blocks, so that both ends agree without talking.
class Pairs {
 public:
  Pairs(const BenchOptions& options, int team, int members)
      : options_(options),
        team_(team),
        weights_(zipf_weights(members, options.skew, options.sizes_seed)) {}

  void append(Side& side, int source, int target) const {
    const std::uint64_t name = hash_of(source, target, team_);
    side.counts.push_back(bytes(name, source, target));
    side.offsets.push_back(side.bytes);
    side.names.push_back(name);
    side.bytes += side.counts.back();
  }

 private:
  /// Uneven sizes are drawn from half to one and a half times the hot end's share.
  std::uint64_t bytes(std::uint64_t name, int source, int target) const {
    const BenchOperation operation = options_.operation;
    if (!is_uneven(operation)) return options_.block_bytes;
    if (unit_interval(hash_of(options_.sizes_seed, name, 1)) > options_.density) return 0;
    const double weight =
        weights_[operation == allgatherv || operation == gatherv ? source : target];
    const double spread = 0.5 + unit_interval(hash_of(options_.sizes_seed, name, 2));
    return std::llround(static_cast<double>(options_.block_bytes) * weight * spread);
  }

  BenchOptions options_;
  int team_;
  std::vector<double> weights_;
};

/// Small whole numbers, so that a sum of multiples is exact in any order.
double addend(std::uint64_t step, std::size_t index) {
  return static_cast<double>(1 + (step * 7919 + index) % 1'000'003);
}

std::span<double> as_doubles(std::span<std::byte> bytes) {
  return {reinterpret_cast<double*>(bytes.data()), bytes.size() / sizeof(double)};
}

void stamp_blocks(const Side& side, std::span<std::byte> buffer, std::uint64_t step) {
  for (std::size_t i = 0; i < side.counts.size(); ++i) {
    stamp(buffer.subspan(side.offsets[i], side.counts[i]), hash_of(step, side.names[i], 0));
  }
}

}  // namespace

Workload::Workload(const BenchOptions& options, int rank, int ranks)
    : operation_(options.operation),
      rank_(rank),
      teams_(options.teams),
      team_(rank % options.teams),
      member_(rank / options.teams),
      members_(team_size(options, ranks, team_)) {
  const Pairs pairs(options, team_, members_);
  const auto send_to_all = [&] {
    for (int target = 0; target < members_; ++target) pairs.append(send_, member_, target);
  };
  const auto receive_from_all = [&](int target) {
    for (int source = 0; source < members_; ++source) pairs.append(receive_, source, target);
  };
  switch (operation_) {
    case alltoall:
    case alltoallv:
    case put:
      send_to_all();
      receive_from_all(member_);
      break;
    case allgather:
    case allgatherv:
      pairs.append(send_, member_, kEveryone);
      receive_from_all(kEveryone);
      break;
    case scatter:
    case scatterv:
      if (member_ == kRoot) send_to_all();
      pairs.append(receive_, kRoot, member_);
      break;
    case gather:
    case gatherv:
      pairs.append(send_, member_, kRoot);
      if (member_ == kRoot) receive_from_all(kRoot);
      break;
    case broadcast:
    case allreduce:
      pairs.append(receive_, kRoot, kEveryone);
      break;
    case halo:
      for (int side = 0; side < 4; ++side) {
        receive_.bytes += options.block_bytes;
        pairs.append(receive_, neighbour(side), kEveryone);
      }
      receive_.bytes += options.block_bytes;
      pairs.append(send_, member_, kEveryone);
      send_.offsets[0] = 4 * std::exchange(send_.bytes, 0);
      break;
    case barrier:
      break;
  }
}

int Workload::columns() const {
  int columns = static_cast<int>(std::sqrt(members_));
  while (members_ % columns != 0) --columns;
  return columns;
}

int Workload::neighbour(int side) const {
  const int width = columns();
  if (side == 0 || side == 3) return (member_ + (side == 0 ? members_ - width : width)) % members_;
  return member_ - member_ % width + (member_ + (side == 1 ? width - 1 : 1)) % width;
}

void Workload::fill(Buffers buffers, std::uint64_t step) const {
  stamp_blocks(send_, operation_ == halo ? buffers.receive : buffers.send, step);
  if (operation_ == broadcast && member_ == kRoot) stamp_blocks(receive_, buffers.receive, step);
  if (operation_ == allreduce) {
    const auto values = as_doubles(buffers.receive);
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = (rank_ + 1) * addend(step, i);
  }
}

std::uint64_t Workload::count_wrong_blocks(Buffers buffers, std::uint64_t step) const {
  if (operation_ == allreduce) {
    const auto sums = as_doubles(buffers.receive);
    // The sum of rank + 1 over the team.
    const double multiple = members_ * (team_ + 1 + 0.5 * teams_ * (members_ - 1));
    for (std::size_t i = 0; i < sums.size(); ++i) {
      if (sums[i] != multiple * addend(step, i)) return 1;
    }
    return 0;
  }
  std::uint64_t wrong = 0;
  for (std::size_t i = 0; i < receive_.counts.size(); ++i) {
    const auto block = buffers.receive.subspan(receive_.offsets[i], receive_.counts[i]);
    if (!is_stamped(block, hash_of(step, receive_.names[i], 0))) ++wrong;
  }
  return wrong;
}

}  // namespace landfall::bench
