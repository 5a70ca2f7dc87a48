#include "vote/radix.hpp"

namespace landfall {
namespace {

/// 16 lost on every network without a long delay. See journal/tree.md and journal/pencils.md.
constexpr int kLargestRadix = 8;
/// A trip counts from the start of a pass, and so includes about so many other sends each way.
constexpr int kSendsAhead = 2;

/// A round takes a hop, and a send for each further message. Parts of unequal size leave some node
/// one more.
int cost_of_vote(int size, int radix, HopCost hop) {
  int cost = 0;
  while (size > 1) {
    const int parts = parts_of(size, radix);
    cost += hop + kSendCost * (parts - 2 + (size % parts != 0 ? 1 : 0));
    size = (size + parts - 1) / parts;
  }
  return cost;
}

}  // namespace

int cheapest_radix(int size, HopCost hop) {
  int best = kLargestRadix;
  for (int radix = kLargestRadix - 1; radix >= 2 && hop != 0; --radix) {
    if (cost_of_vote(size, radix, hop) <= cost_of_vote(size, best, hop)) best = radix;
  }
  return best;
}

HopCost measure_hop(const Node& node, int peer) {
  const Duration trip = node.status.round_trips[peer].get();
  const Duration send = node.status.send_time.get();
  // Where ranks share cores, a hop mostly waits for one, which the best round trip does not show.
  if (trip == Duration{} || send == Duration{} || node.job.crowding > 1) return 0;
  const Duration hop = trip / 2 - kSendsAhead * send;
  return static_cast<HopCost>(
      std::clamp<std::int64_t>(kSendCost * hop / send, kSendCost, UINT16_MAX));
}

std::span<const Round> Meetings::rounds(const JobMap& job, HopCost hop) {
  if (hop != hop_) {
    rounds_ = rounds_of(position_, size_, job.radix != 0 ? job.radix : cheapest_radix(size_, hop));
    hop_ = hop;
  }
  return rounds_;
}

}  // namespace landfall
