#include "runtime/arena.hpp"

#include <algorithm>
#include <array>
#include <ext/pb_ds/assoc_container.hpp>

namespace landfall {
namespace {

constexpr std::uint64_t kEnd = std::uint64_t{1} << 62;

constexpr int index_of(std::uint64_t alignment) { return std::countr_zero(alignment / kCacheLine); }

/// The bytes of a gap that lie at or after the first aligned offset.
std::uint64_t room(std::uint64_t start, std::uint64_t end, std::uint64_t alignment) {
  return end - std::min(end, (start + alignment - 1) & -alignment);
}

/// Notes in each node of the tree the most room of any gap below it. It does so for each alignment,
/// or a search would have to visit all the gaps that aligned blocks leave between them.
template <class ConstNode, class Node, class Compare, class Allocator>
struct MostRoom {
  // NOLINTNEXTLINE(readability-identifier-naming): the container asks for this name
  using metadata_type = std::array<std::uint64_t, index_of(Arena::kLargestAlignment) + 1>;

  void operator()(Node node, ConstNode none) const {
    auto& most = const_cast<metadata_type&>(node.get_metadata());
    const auto [end, start] = **node;
    for (std::size_t i = 0; i < most.size(); ++i) most[i] = room(start, end, kCacheLine << i);
    for (const Node child : {node.get_l_child(), node.get_r_child()}) {
      if (child != none)
        std::ranges::transform(most, child.get_metadata(), most.begin(), std::ranges::max);
    }
  }
};

}  // namespace

struct Arena::Gaps {
  using Tree = __gnu_pbds::tree<std::uint64_t, std::uint64_t, std::less<>, __gnu_pbds::rb_tree_tag,
                                MostRoom>;

  // NOLINTNEXTLINE(misc-no-recursion): as deep as the balanced tree
  std::optional<std::uint64_t> find(Tree::node_const_iterator node, std::uint64_t bytes,
                                    std::uint64_t alignment, std::uint64_t from) const {
    if (node == starts.node_end() || node.get_metadata()[index_of(alignment)] < bytes) return {};
    const auto [end, start] = **node;
    if (start > from) {
      if (const auto lower = find(node.get_l_child(), bytes, alignment, from)) return lower;
    }
    const std::uint64_t here = room(std::max(start, from), end, alignment);
    return here >= bytes ? end - here : find(node.get_r_child(), bytes, alignment, from);
  }

  /// Changes the gap that ends at `end`. Unlike an insertion, this takes no memory.
  // NOLINTNEXTLINE(misc-no-recursion)
  void move_start(Tree::node_iterator node, std::uint64_t end, std::uint64_t start) {
    auto& gap = **node;
    if (gap.first == end) {
      gap.second = start;
    } else {
      move_start(end < gap.first ? node.get_l_child() : node.get_r_child(), end, start);
    }
    Tree::node_update()(node, starts.node_end());
  }

  Tree starts;  ///< By end.
};

Arena::Arena(std::uint64_t start) : gaps_(std::make_unique<Gaps>()) {
  gaps_->starts.insert({kEnd, round_up(start, kCacheLine)});
}

Arena::~Arena() = default;

std::uint64_t Arena::find(std::uint64_t bytes, std::uint64_t alignment, std::uint64_t from) const {
  return gaps_->find(gaps_->starts.node_begin(), bytes, alignment, from).value();
}

void Arena::restore(const Claim& claim) {
  const Extent& extent = claim.extent;
  Gaps::Tree& gaps = gaps_->starts;
  const auto gap = gaps.upper_bound(extent.offset);
  const auto [end, start] = *gap;
  const std::uint64_t rest = extent.offset + round_up(extent.bytes, kCacheLine);
  // A full heap must leave the gap as it was.
  const auto taken = taken_.insert_or_assign(extent.offset, claim).first;
  try {
    if (start < extent.offset) gaps.insert({extent.offset, start});
  } catch (...) {
    taken_.erase(taken);
    throw;
  }
  if (rest < end) return gaps_->move_start(gaps.node_begin(), end, rest);
  gaps.erase(end);
}

Extent Arena::release(std::uint64_t offset) {
  const Extent extent = taken_.at(offset).extent;
  Gaps::Tree& gaps = gaps_->starts;
  const std::uint64_t end = offset + round_up(extent.bytes, kCacheLine);
  const auto before = gaps.find(offset);
  const std::uint64_t start = before != gaps.end() ? before->second : offset;
  if (const auto after = gaps.upper_bound(end); after->second == end) {
    gaps_->move_start(gaps.node_begin(), after->first, start);
  } else {
    gaps.insert({end, start});  // First, since a full heap must leave the claim as it was.
  }
  gaps.erase(offset);
  taken_.erase(offset);
  return extent;
}

std::optional<Claim> Arena::claim_around(const Extent& extent) const {
  auto next = taken_.upper_bound(extent.offset);
  if (next == taken_.begin()) return std::nullopt;
  const auto& [offset, claim] = *--next;
  if (!fits(extent.offset - offset, extent.bytes, claim.extent.bytes)) return std::nullopt;
  return claim;
}

}  // namespace landfall
