#include "collective/transfer.hpp"

#include "collective/lane_mover.hpp"
#include "collective/rank_mover.hpp"
#include "collective/two_movers.hpp"

namespace landfall {
namespace {

/// More than a pass copies otherwise, since each hand-over to the ReaderThread costs about 5 us.
constexpr std::size_t kReadBytesPerPass = 4 * kCopyBytesPerPass;

}  // namespace

Transfer::Transfer(const StepParts& parts, Neighbourhood& neighbours, const Schedule& schedule,
                   const StepId& id, RegionId region)
    : parts_(parts),
      neighbours_(neighbours),
      team_(neighbours.team()),
      schedule_(schedule),
      id_(id),
      region_(region),
      sources_(parts, neighbours, schedule, id),
      unseen_(neighbours.size()) {
  parts.memory.loans().publish();
  // Each rank starts with itself, so that no neighbour's memory is read by all at once.
  for (int i = 0; i < neighbours.size(); ++i) unseen_[i] = (team_.index() + i) % neighbours.size();
  if (schedule.is_shared()) {
    std::vector<bool> is_proxy(team_.size());
    for (const int source : team_.remote()) {
      if (schedule.receive().block(source).bytes != 0) is_proxy[schedule.proxy_of(source)] = true;
    }
    for (const int index : std::span(unseen_).subspan(1)) {
      if (is_proxy[team_.neighbours()[index]]) proxies_.push_back(index);
    }
  }
  if (schedule.driver() == Driver::lanes) {
    // This rank carries nobody's blocks, so it need not wait for a neighbour that has none for it.
    std::erase_if(unseen_, [&](int index) {
      return index != team_.index() &&
             schedule.receive().block(team_.neighbours()[index]).bytes == 0;
    });
    mover_ = std::make_unique<LaneMover>(parts, schedule, region);
  }
  if (team_.nodes() == 1 || (mover_ && !schedule.has_both_drivers())) return;
  std::unique_ptr<Mover> own =
      std::make_unique<RankMover>(parts, team_, schedule, sources_, region);
  mover_ = mover_ ? std::make_unique<TwoMovers>(std::move(mover_), std::move(own)) : std::move(own);
}

void Transfer::close(Closing closing) {
  if (std::exchange(is_open_, false) && mover_) mover_->close(closing);
}

void Transfer::send_early(const BlockPart& part) {
  parts_.memory.loans().publish();
  mover_->send_own(part);
  sent_ = part.to;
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
  // A neighbour that lacks the block that this rank expects wakes nobody. The vote will.
  return lands || (taken != 0 && !has_failed_);
}

void Transfer::show_landing() {
  has_landed_ = true;
  schedule_.lent_receive().mark_written();
  if (schedule_.driver() == Driver::lanes && schedule_.receive().copy_bytes() != 0) {
    for (int source = 0; source < team_.size(); ++source) {
      if (schedule_.arrives_by(Driver::lanes, source))
        note_copy(source, {schedule_.receive().copy_of(source)});
    }
  }
  const BlockBuffer::Shown& relay = schedule_.shown_relay();
  if (relay.blocks.count == 0 && !schedule_.copies_last()) return;
  neighbours_.own().relay = relay.blocks;
  neighbours_.own().lends_relay = relay.is_lent;
  parts_.memory.loans().publish();  // This rank may have written the blocks that it relays.
  neighbours_.own().landed.store(id_.stamp());
  if (relay.blocks.count != 0) neighbours_.wake_all();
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
  }
  if (source != team_.member() || !schedule_.shape().skips_self)
    note_copy(source, sources_.block_of(index, team_.member()));
  if (!mover_) return true;
  if (!neighbours_.reached(index, &Slot::entered, id_)->sends_own) {
    mover_->carry(index);
  } else if (source == team_.member()) {
    mover_->send_own(schedule_.rest_from(sent_));
  }
  return true;
}

bool Transfer::take_relay(int index) {
  if (slot_of(index, &Slot::landed) == nullptr) return false;
  for (const int source : team_.remote()) {
    if (schedule_.proxy_of(source) != team_.neighbours()[index]) continue;
    note_copy(source, sources_.relay_of(index, source));
  }
  return true;
}

void Transfer::note_copy(int source, const Source& from) {
  const BlockBuffer& receive = schedule_.receive();
  const Extent to = receive.block(source);
  has_failed_ |= from.bytes.size() != to.bytes;
  const bool is_in_place =
      from.reader == nullptr && !receive.has_gaps() && from.bytes.data() == receive.at(to).data();
  if (has_failed_ || to.bytes == 0 || is_in_place) return;
  // Neighbours begin a shared block at different places, or they would contend for each page's pin.
  const std::uint64_t parts =
      schedule_.is_shared() && from.reader != nullptr ? to.bytes / kCopyBytesPerPass : 0;
  const std::uint64_t start = parts * team_.index() / neighbours_.size() * kCopyBytesPerPass;
  const std::uint64_t whole = round_up(to.bytes, kCopyBytesPerPass);
  for (std::uint64_t done = 0; done < whole; done += kCopyBytesPerPass) {
    const std::uint64_t offset = (start + done) % whole;
    const Bytes part = from.bytes.subspan(offset, std::min(to.bytes - offset, kCopyBytesPerPass));
    copies_.push({{part, from.reader}, to.offset + offset});
  }
}

bool Transfer::copy() {
  std::size_t copied = 0;
  while (is_open_ && !has_failed_ && !copies_.empty() && copied < kCopyBytesPerPass) {
    const std::size_t read = read_several();
    copied += read;
    if (read != 0) continue;
    const auto [from, to] = copies_.pop();
    has_failed_ = !copy(from, to);
    copied += from.bytes.size();
  }
  copied_ += copied;
  return copied != 0;
}

/// Makes as many of the first copies as the kernel takes at once, and returns their bytes.
std::size_t Transfer::read_several() {
  if (copies_.front().from.reader == nullptr) return 0;
  const BlockBuffer& receive = schedule_.receive();
  const std::size_t room = receive.has_gaps()
                               ? std::min(kCopyBytesPerPass, schedule_.receive_bytes())
                               : kReadBytesPerPass;
  if (receive.has_gaps()) between_.resize(std::max(between_.size(), room));
  for (std::size_t index = 0, used = 0; index < copies_.size(); ++index) {
    const auto& [from, to] = copies_[index];
    std::byte* into =
        receive.has_gaps() ? between_.data() + used : receive.at({to, from.bytes.size()}).data();
    used += from.bytes.size();
    if (used > room || !Sources::begin_read(from, into)) break;
  }
  std::size_t read = 0;
  for (std::size_t left = sources_.finish_reads(); left > 0; --left) {
    const auto [from, to] = copies_.pop();
    if (receive.has_gaps()) {
      receive.write(to, Bytes(between_).subspan(read, from.bytes.size()),
                    parts_.is_bulk(schedule_.receive_bytes()));
    }
    read += from.bytes.size();
  }
  return read;
}

bool Transfer::copy(const Source& from, std::uint64_t to) {
  const BlockBuffer& receive = schedule_.receive();
  Bytes bytes = from.bytes;
  if (from.reader != nullptr) {
    if (!receive.has_gaps() && Sources::try_to_read(from, receive.at({to, bytes.size()}).data()))
      return true;
    // In two copies, a bad address is the fault of the rank that has it.
    between_.resize(std::max(between_.size(), bytes.size()));
    if (!from.reader->read({&from.bytes, 1}, between_.data())) return false;
    bytes = Bytes(between_).first(bytes.size());
  }
  receive.write(to, bytes, parts_.is_bulk(schedule_.receive_bytes()));
  return true;
}

}  // namespace landfall
