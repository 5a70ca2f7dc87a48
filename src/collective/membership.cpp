#include "collective/membership.hpp"

#include <algorithm>
#include <bitset>
#include <numeric>

namespace landfall {

Membership::Membership(const JobMap& job, int rank, const std::vector<int>& members)
    : job_(job),
      ranks_(members.begin(), members.end()),
      member_(static_cast<int>(std::ranges::find(members, rank) - members.begin())),
      seats_(members.size()),
      by_node_(members.size()) {
  const auto node_of = [&](int member) { return job.places[members[member]].node; };
  std::iota(by_node_.begin(), by_node_.end(), 0);
  std::ranges::stable_sort(by_node_, {}, node_of);
  std::bitset<kMaxNodes> its_nodes;
  for (int i = 0; i < size(); ++i) {
    its_nodes.set(node_of(i));
    if (i == 0 || node_of(by_node_[i]) != node_of(by_node_[i - 1])) starts_.push_back(i);
    seats_[by_node_[i]] = {static_cast<std::uint16_t>(starts_.size() - 1),
                           static_cast<std::uint16_t>(i - starts_.back())};
    most_on_a_node_ = std::max<std::size_t>(most_on_a_node_, i - starts_.back() + 1);
  }
  starts_.push_back(size());
  for (const Place& place : std::span(job.places).first(job.ranks))
    ranks_on_its_nodes_ += its_nodes[place.node] ? 1 : 0;
  for (int position = 0; position < nodes(); ++position) {
    if (position != position_of(member_)) partners_.push_back(position);
  }
  std::ranges::sort(partners_, {}, [&](int position) { return round_with(position); });
  list_remote_members();
}

/// In each round one node would meet itself. If their count is even, it meets the last instead.
int Membership::round_with(int position) const {
  const int rounds = meetings();
  const auto [low, high] = std::minmax({position, position_of(member_)});
  return (high == rounds ? 2 * low : low + high) % rounds;
}

void Membership::list_remote_members() {
  const int home = position_of(member_);
  const int carriers = static_cast<int>(neighbours().size());
  for (std::size_t turn = 0; std::ssize(remote_) < size() - carriers; ++turn) {
    for (int step = 1; step < nodes(); ++step) {
      const int position = (home + step) % nodes();
      const Members there = members_at(position);
      if (turn >= there.size()) continue;
      const int seat = static_cast<int>((index() + turn) % there.size());
      remote_.push_back(there[seat]);
      // Between nodes of one size this pairs the ranks, so each one's blocks answer the other's.
      if ((index() + seat) % carriers == (home + position) % carriers)
        carried_.push_back(there[seat]);
    }
  }
  std::ranges::stable_sort(
      carried_, {}, [&](int member) { return (position_of(member) + nodes() - home) % nodes(); });
}

int Membership::proxy(int source, std::uint64_t bytes, int position) const {
  const Members there = members_at(position);
  const int spread = bytes >= kLargeBlockBytes ? seats_[source].index : 0;
  return there[(position_of(source) + spread) % there.size()];
}

}  // namespace landfall
