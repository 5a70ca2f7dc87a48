#include "collective/rank_mover.hpp"

#include "base/copy.hpp"

namespace landfall {

RankMover::RankMover(const StepParts& parts, const Membership& team, const Schedule& schedule,
                     Sources& sources, RegionId region)
    : parts_(parts),
      team_(team),
      schedule_(schedule),
      sources_(sources),
      region_(region),
      patience_(parts.node.job.sweep(team_.nodes() - 1)) {
  parts.transport.open(region, 0, 1, *this);
  finish_streaming();  // Of the blocks that came early.
}

bool RankMover::write(std::uint32_t source, std::uint64_t offset, Bytes bytes) {
  const BlockBuffer& receive = schedule_.receive();
  const Extent block = receive.block(source);
  if (!fits(offset, bytes.size(), block.bytes) || !schedule_.arrives_by(Driver::ranks, source))
    return false;
  if (!fits(landed_, bytes.size(), schedule_.socket_bytes())) return false;
  const bool is_bulk = parts_.is_bulk(schedule_.receive_bytes());
  if (!receive.has_gaps()) {
    copy_piece(receive.at(block).data() + offset, bytes, is_bulk);
  } else {
    receive.write(block.offset + offset, bytes, is_bulk);
  }
  if (schedule_.is_shared() && receive.copy_bytes() != 0)
    copy_bytes(receive.copy_of(source).data() + offset, bytes, is_bulk);
  landed_ += bytes.size();
  return true;
}

/// A short train costs as much as a full one, so stragglers get about the time that sending takes.
void RankMover::advance(bool all_are_ready, Time now) {
  if (gathered_.empty()) return;
  if (carry_at_ == kNever) carry_at_ = now + patience_;
  if (!all_are_ready && now < carry_at_) return;
  for (const int index : gathered_) send(index, team_.carried());
  gathered_.clear();
  carry_at_ = kNever;
  patience_ = std::min(2 * patience_, parts_.node.job.small_step());
}

void RankMover::send(int index, Membership::Members targets, const BlockPart& part) {
  const int source = team_.neighbours()[index];
  for (const int target : targets) {
    const auto [block, reader] = sources_.block_of(index, target);
    if (!schedule_.crosses(source, target, block.size())) continue;
    if (schedule_.driver_of(block.size()) != Driver::ranks) continue;
    const auto [offset, bytes] = part.of(block.size());
    if (bytes == 0) continue;
    parts_.transport.write(region_, {team_.members()[target], 0, static_cast<std::uint32_t>(source),
                                     block.subspan(offset, bytes), reader, offset});
  }
}

}  // namespace landfall
