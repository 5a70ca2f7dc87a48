#include "collective/transfer.hpp"

#include "base/copy.hpp"
#include "collective/lane_mover.hpp"
#include "collective/rank_mover.hpp"

namespace landfall {

Transfer::Transfer(const StepParts& parts, Neighbourhood& neighbours, const Schedule& schedule,
                   const StepId& id, RegionId region)
    : parts_(parts),
      neighbours_(neighbours),
      team_(neighbours.team()),
      schedule_(schedule),
      id_(id),
      region_(region),
      unseen_(neighbours.size()) {
  // Each rank starts with itself, so that no neighbour's memory is read by all at once.
  for (int i = 0; i < neighbours.size(); ++i) unseen_[i] = (team_.index() + i) % neighbours.size();
  if (schedule.is_shared()) {
    std::vector<bool> is_proxy(team_.size());
    for (const int source : team_.remote()) {
      if (!schedule.block_from(source).empty()) is_proxy[schedule.proxy_of(source)] = true;
    }
    for (const int index : std::span(unseen_).subspan(1)) {
      if (is_proxy[team_.neighbours()[index]]) proxies_.push_back(index);
    }
  }
  if (schedule.driver() == Driver::lanes) {
    mover_ = std::make_unique<LaneMover>(parts, team_, schedule, region);
  } else if (team_.nodes() > 1) {
    mover_ = std::make_unique<RankMover>(parts, neighbours, schedule, id, region);
  }
}

void Transfer::close(Closing closing) {
  if (std::exchange(is_open_, false) && mover_) mover_->close(closing);
}

bool Transfer::advance(bool all_entered, Time now) {
  if (!is_open_) return false;
  const bool lands = !has_landed_ && (!mover_ || mover_->has_landed());
  if (lands) show_landing();
  const bool takes_others = has_landed_ || !schedule_.copies_last();
  std::size_t taken = std::erase_if(unseen_, [&](int index) {
    return (takes_others || index == team_.index()) && take_neighbour(index, all_entered);
  });
  if (mover_) mover_->advance(unseen_.empty(), now);
  taken += std::erase_if(proxies_, [&](int index) { return take_relay(index); });
  return lands || taken != 0;
}

void Transfer::show_landing() {
  has_landed_ = true;
  schedule_.lent_receive().mark_written();
  if (schedule_.shown_relay().count == 0 && !schedule_.copies_last()) return;
  neighbours_.own().relay = schedule_.shown_relay();
  neighbours_.own().landed.store(id_.stamp());
  if (schedule_.shown_relay().count != 0) neighbours_.wake_all();
}

/// Null until the neighbour has got so far, and if its arguments differ.
const Slot* Transfer::slot_of(int index, Stamp Slot::*stamp) {
  const Slot* slot = neighbours_.reached(index, stamp, id_);
  return slot != nullptr && slot->region == region_ ? slot : nullptr;
}

bool Transfer::take_neighbour(int index, bool all_entered) {
  const int source = team_.neighbours()[index];
  if (source != team_.member()) {
    const Slot* slot = slot_of(index, &Slot::entered);
    if (slot == nullptr || (slot->awaits_entry && !all_entered)) return false;
    if (slot->packs_late && neighbours_.reached(index, &Slot::packed, id_) == nullptr) return false;
    note_copy(source, neighbours_.block_of(index, team_.member(), id_, parts_.memory));
  } else if (!schedule_.shape().skips_self) {
    note_copy(source, schedule_.block_to(source));
  }
  if (mover_) mover_->on_ready(index);
  return true;
}

bool Transfer::take_relay(int index) {
  const Slot* slot = slot_of(index, &Slot::landed);
  if (slot == nullptr) return false;
  for (const int source : team_.remote()) {
    if (schedule_.proxy_of(source) != team_.neighbours()[index]) continue;
    note_copy(source, slot->relay.view(source, parts_.memory, neighbours_.local_of(index)));
  }
  return true;
}

void Transfer::note_copy(int source, Bytes from) {
  const std::span to = schedule_.block_from(source);
  sizes_differ_ |= from.size() != to.size();
  if (from.size() == to.size() && !to.empty() && from.data() != to.data())
    copies_.push({from, to.data()});
}

bool Transfer::copy() {
  if (!is_open_) return false;
  std::size_t copied = 0;
  while (!copies_.empty() && copied < kCopyBytesPerPass) {
    Copy& next = copies_.front();
    const Bytes part = next.from.first(std::min(next.from.size(), kCopyBytesPerPass));
    copy_bytes(next.to, part, parts_.is_bulk(schedule_.receive_bytes()));
    copied += part.size();
    next = {next.from.subspan(part.size()), next.to + part.size()};
    if (next.from.empty()) copies_.pop();
  }
  copied_ += copied;
  return copied != 0 || (has_all_blocks() && schedule_.unpack(unpacked_));
}

}  // namespace landfall
