#include "collective/block_list.hpp"

#include "base/assert.hpp"

namespace landfall {
namespace {

/// With fewer peers than this for each lane, dividing the peers would leave some lanes idle.
constexpr int kPeersPerLane = 4;

}  // namespace

BlockList::BlockList(const Membership& team, NodeMemory& memory,
                     std::span<const std::pair<int, Extent>> blocks, bool is_from_root,
                     const Blocks& receive, const Extent& receive_hull, std::uint64_t remote_bytes)
    : room_(memory, kCacheLine + blocks.size() * sizeof(ListedBlock)) {
  to_open_.hull = receive_hull;
  to_open_.blocks = receive;
  to_open_.bytes = remote_bytes;
  to_open_.landed = room_.offset();
  to_open_.targets = static_cast<std::uint16_t>(team.neighbours().size());

  int peers = 0;
  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  for (int position = -1; const auto& [target, extent] : blocks) {
    peers += std::exchange(position, team.position_of(target)) != position ? 1 : 0;
    start = std::min(start, extent.offset);
    end = std::max(end, extent.offset + extent.bytes);
  }
  to_write_.kind = BlockOrder::Kind::write;
  to_write_.hull = {start, end - start};
  to_write_.source = team.member();
  to_write_.list = {room_.offset() + kCacheLine, blocks.size() * sizeof(ListedBlock)};

  // Both ends choose alike, so that blocks and their replies meet on one connection. With few
  // peers, a rank's own lane is best: it has the blocks in its core's cache, and fills its trains.
  const int lanes = team.job().lanes;
  const bool has_few_peers = peers < kPeersPerLane * lanes;
  const bool fills_all_lanes = !is_from_root && team.neighbours().size() % lanes == 0;
  const auto lane_for = [&](int target) {
    const int round = team.round_with(team.position_of(target));
    if (!has_few_peers) return round % lanes;
    return (fills_all_lanes ? team.index() : round + team.index() + team.index_of(target)) % lanes;
  };
  LANDFALL_ASSERT(room_.data() != nullptr);
  auto* listed = reinterpret_cast<ListedBlock*>(room_.data() + kCacheLine);
  for (const auto& [target, extent] : blocks) {
    const int lane = lane_for(target);
    const Place place = team.job().places[team.members()[target]];
    *listed++ = {extent, place.node, place.local, static_cast<std::uint16_t>(lane)};
    to_write_.lanes |= 1 << lane;
  }
}

}  // namespace landfall
