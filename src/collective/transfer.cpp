#include "collective/transfer.hpp"

#include "base/copy.hpp"

namespace landfall {

Transfer::Transfer(const StepParts& parts, Neighbourhood& neighbours, const Schedule& schedule,
                   const StepId& id, WindowId window)
    : parts_(parts),
      neighbours_(neighbours),
      team_(neighbours.team()),
      schedule_(schedule),
      id_(id),
      window_(window),
      streams_(schedule.receive_bytes() >= parts.streaming_bytes),
      unseen_(neighbours.size()),
      patience_(parts.node.job.sweep(team_.nodes() - 1)),
      owes_relay_(schedule.shown_relay().count != 0) {
  // Each rank starts with itself, so that no neighbour's memory is read by all at once.
  for (int i = 0; i < neighbours.size(); ++i) unseen_[i] = (team_.index() + i) % neighbours.size();
  if (schedule.is_shared()) {
    std::vector<bool> is_proxy(team_.size());
    for (const int source : team_.remote()) {
      if (!schedule.block_from(source).empty()) is_proxy[proxy_of(source)] = true;
    }
    for (const int index : std::span(unseen_).subspan(1)) {
      if (is_proxy[team_.neighbours()[index]]) proxies_.push_back(index);
    }
  }
  parts.transport.open(window, *this);
}

int Transfer::proxy_of(int source) const {
  return team_.proxy(source, schedule_.block_from(source).size(),
                     team_.position_of(team_.member()));
}

bool Transfer::place(std::uint32_t source, std::uint64_t offset, Bytes bytes) {
  const std::span block = schedule_.block_from(source);
  if (!fits(offset, bytes.size(), block.size()) || !team_.is_remote(source)) return false;
  if (schedule_.is_shared() && proxy_of(source) != team_.member()) return false;
  if (!fits(landed_, bytes.size(), schedule_.remote_bytes())) return false;
  write(block.data() + offset, bytes);
  if (std::byte* kept = schedule_.relay_copy(source)) write(kept + offset, bytes);
  landed_ += bytes.size();
  return true;
}

void Transfer::write(std::byte* to, Bytes from) const {
  if (streams_) {
    stream_copy(to, from);
    finish_streaming();
  } else {
    std::memcpy(to, from.data(), from.size());
  }
}

bool Transfer::advance(bool all_entered, Time now) {
  if (all_entered && !std::exchange(knows_all_entered_, true))
    parts_.transport.assume_open(window_);
  std::size_t taken =
      std::erase_if(unseen_, [&](int index) { return take_neighbour(index, all_entered); });
  carry(now);
  taken += std::erase_if(proxies_, [&](int index) { return take_relay(index); });
  if (owes_relay_ && landed_ == schedule_.remote_bytes()) {
    owes_relay_ = false;
    neighbours_.own().relay = schedule_.shown_relay();
    neighbours_.own().relayed.store(id_.stamp());
    neighbours_.wake_all();
  }
  return taken != 0;
}

bool Transfer::take_neighbour(int index, bool all_entered) {
  const int source = team_.neighbours()[index];
  if (source == team_.member()) {
    if (schedule_.sends_own()) {
      send(index, true);
    } else {
      gathered_.push_back(index);
    }
    if (schedule_.shape().skips_self) return true;
  } else {
    const Slot* slot = neighbours_.reached(index, &Slot::entered, id_);
    if (slot == nullptr || slot->window != window_ || (slot->awaits_entry && !all_entered))
      return false;
    if (slot->packs_late && neighbours_.reached(index, &Slot::packed, id_) == nullptr) return false;
    if (!slot->sends_own) gathered_.push_back(index);
  }
  note_copy(source, block_of(index, team_.member()));
  return true;
}

/// A short train costs as much as a full one, so stragglers get about the time that sending takes.
void Transfer::carry(Time now) {
  if (gathered_.empty()) return;
  if (carry_at_ == kNever) carry_at_ = now + patience_;
  if (!unseen_.empty() && now < carry_at_) return;
  for (const int index : gathered_) send(index, false);
  gathered_.clear();
  carry_at_ = kNever;
  patience_ = std::min(2 * patience_, parts_.node.job.small_step());
}

Bytes Transfer::block_of(int index, int target) {
  if (index == team_.index()) return schedule_.block_to(target);
  return neighbours_.reached(index, &Slot::entered, id_)
      ->send.view(target, parts_.memory, neighbours_.local_of(index));
}

void Transfer::send(int index, bool sends_own) {
  const int source = team_.neighbours()[index];
  for (const int target : sends_own ? team_.remote() : team_.carried()) {
    const Bytes block = block_of(index, target);
    if (block.empty()) continue;
    const int position = team_.position_of(target);
    if (schedule_.is_shared() && team_.proxy(source, block.size(), position) != target) continue;
    const std::size_t writers = sends_own && !schedule_.is_shared()
                                    ? team_.size() - team_.members_at(position).size()
                                    : team_.nodes() - 1;
    parts_.transport.write(window_, {team_.members()[target], static_cast<std::uint32_t>(source),
                                     block, static_cast<std::uint32_t>(writers)});
  }
}

bool Transfer::take_relay(int index) {
  const Slot* slot = neighbours_.reached(index, &Slot::relayed, id_);
  if (slot == nullptr || slot->window != window_) return false;
  for (const int source : team_.remote()) {
    if (proxy_of(source) != team_.neighbours()[index]) continue;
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
  std::size_t copied = 0;
  while (!copies_.empty() && copied < kCopyBytesPerPass) {
    Copy& next = copies_.front();
    const Bytes part = next.from.first(std::min(next.from.size(), kCopyBytesPerPass));
    write(next.to, part);
    copied += part.size();
    next = {next.from.subspan(part.size()), next.to + part.size()};
    if (next.from.empty()) copies_.pop();
  }
  return copied != 0 || (has_all_blocks() && schedule_.unpack(unpacked_));
}

}  // namespace landfall
