#include "collective/block_list.hpp"

#include "base/assert.hpp"
#include "collective/lane_choice.hpp"

namespace landfall {

BlockList::BlockList(const Membership& team, NodeMemory& memory,
                     std::span<const std::pair<int, Extent>> blocks, bool is_from_root,
                     const Blocks& receive, const Extent& receive_hull, std::uint64_t remote_bytes)
    : room_(memory, kCacheLine + blocks.size() * sizeof(ListedBlock)) {
  to_open_.hull = receive_hull;
  to_open_.blocks = receive;
  to_open_.bytes = remote_bytes;
  to_open_.landed = room_.offset();
  to_open_.targets = static_cast<std::uint16_t>(team.neighbours().size());

  std::uint64_t start = UINT64_MAX;
  std::uint64_t end = 0;
  std::uint64_t to_all = 0;
  std::vector<std::uint64_t> to_node(team.nodes());
  for (const auto& [target, extent] : blocks) {
    to_all += extent.bytes;
    to_node[team.position_of(target)] += extent.bytes;
    start = std::min(start, extent.offset);
    end = std::max(end, extent.offset + extent.bytes);
  }
  to_write_.kind = BlockOrder::Kind::write;
  to_write_.hull = {start, end - start};
  to_write_.source = team.member();
  to_write_.list = {room_.offset() + kCacheLine, blocks.size() * sizeof(ListedBlock)};

  const JobMap& job = team.job();
  const LaneChoice choice(job.lanes, team.meetings(), (job.ranks - 1) / job.nodes + 1);
  const Place own = job.places[team.members()[team.member()]];
  LANDFALL_ASSERT(room_.data() != nullptr);
  auto* listed = reinterpret_cast<ListedBlock*>(room_.data() + kCacheLine);
  for (const auto& [target, extent] : blocks) {
    const Place place = job.places[team.members()[target]];
    // A root is its node's only source, so its blocks are told apart by their targets.
    const int position = team.position_of(target);
    const int lane = choice.lane(team.round_with(position), is_from_root ? place.local : own.local,
                                 to_node[position], to_all);
    *listed++ = {extent, place.node, place.local, static_cast<std::uint16_t>(lane)};
    to_write_.lanes |= 1 << lane;
  }
}

}  // namespace landfall
