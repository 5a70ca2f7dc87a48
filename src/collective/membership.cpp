#include "collective/membership.hpp"

#include <algorithm>

namespace landfall {
namespace {

/// A larger receive area would push itself out of the core's cache before anybody read it.
constexpr std::uint64_t kStreamingBytes = 1 << 20;

}  // namespace

Membership::Membership(const JobMap& job, int rank, const std::vector<int>& members,
                       std::byte* memory, std::uint64_t table)
    : job_(job), rank_(rank), memory_(memory) {
  const std::uint16_t home = job.places[rank].node;
  std::vector<std::uint16_t> nodes;
  nodes.reserve(members.size());
  for (const int each : members) nodes.push_back(job.places[each].node);
  roster_.local_members = std::ranges::count(nodes, home);
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());

  roster_.table = table;
  roster_.size = members.size();
  roster_.member = std::ranges::find(members, rank) - members.begin();
  roster_.node_count = nodes.size();
  roster_.node_position = std::ranges::find(nodes, home) - nodes.begin();
  auto* entries = reinterpret_cast<std::uint16_t*>(memory + table);
  std::copy(nodes.begin(), nodes.end(), std::copy(members.begin(), members.end(), entries));
}

Blueprint Membership::describe_vote(const Arguments& arguments, std::size_t value_bytes,
                                    const SizeSignature& balance) const {
  Blueprint blueprint;
  blueprint.descriptor.roster = roster_;
  VoteHeader& ballot = blueprint.descriptor.ballot;
  ballot.arguments = arguments;
  ballot.balance = balance;
  ballot.voter = ballot.last_rank = rank_;
  ballot.value_bytes = static_cast<std::uint16_t>(value_bytes);
  ballot.is_last = 1;
  return blueprint;
}

Blueprint Membership::describe_exchange(const Shape& shape, const Placement& send,
                                        const Placement& receive) const {
  Blueprint blueprint = describe_vote(shape.arguments, 0, shape.balance);
  Descriptor& descriptor = blueprint.descriptor;
  descriptor.ballot.is_last = 0;
  descriptor.skips_self = shape.skips_self ? 1 : 0;
  descriptor.send = place(shape.send, send, blueprint.footprint.send);
  descriptor.receive = place(shape.receive, receive, blueprint.footprint.receive);

  std::uint64_t total = 0;
  for (std::uint32_t i = 0; i < descriptor.receive.count; ++i) {
    const std::uint32_t source = descriptor.receive.first + i;
    const std::uint64_t bytes = shape.receive.of(source).bytes;
    if (bytes == 0) continue;
    const int lane = job_.lane_of(members()[source]);
    descriptor.expected[lane] += bytes;
    descriptor.expected_lanes |= 1U << lane;
    total += bytes;
  }
  descriptor.streaming = total >= kStreamingBytes ? 1 : 0;
  return blueprint;
}

Blocks Membership::place(const Side& side, const Placement& placement, Extent& footprint) const {
  footprint = side.hull();
  footprint.offset += placement.buffer;
  Blocks blocks = side.blocks;
  blocks.even.offset += placement.buffer;
  if (side.uneven.empty()) return blocks;
  blocks.table = placement.table;
  std::ranges::transform(side.uneven, reinterpret_cast<Extent*>(memory_ + placement.table),
                         [&](const Extent& block) {
                           return Extent{placement.buffer + block.offset, block.bytes};
                         });
  return blocks;
}

}  // namespace landfall
