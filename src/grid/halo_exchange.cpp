#include "grid/halo_exchange.hpp"

#include <algorithm>
#include <atomic>

#include "base/hash.hpp"

namespace landfall {
namespace {

/// The thread that copies also answers the rank's peers.
constexpr std::uint64_t kMostTakenInAPass = 256 << 10;
/// A copy for a neighbour lies in that one's cache from its last use, and to fetch it back only to
/// overwrite it cost a fifth from this size on. See journal/halos.md.
constexpr std::uint64_t kLeastStreamed = 16 << 10;

/// What travels for a block. An empty one would signal nothing.
std::uint64_t carried(const ScatteredBlock& block) {
  return std::max<std::uint64_t>(block.bytes(), 1);
}

/// The layout of a link's private memory. A cache line has the stamp of the step that its owner
/// reads next. Then come the copies for even and for odd steps, each behind its own stamp.
class Mailbox {
 public:
  explicit Mailbox(const ScatteredBlock& block)
      : half_(kCacheLine + round_up(carried(block), kCacheLine)) {}

  std::uint64_t bytes() const { return kCacheLine + 2 * half_; }
  std::uint64_t stamp_at(std::uint64_t step) const { return kCacheLine + step % 2 * half_; }
  std::uint64_t copy_at(std::uint64_t step) const { return stamp_at(step) + kCacheLine; }

 private:
  std::uint64_t half_;
};

std::atomic_ref<std::uint64_t> word_at(const std::byte* address) {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(const_cast<std::byte*>(address)));
}

}  // namespace

HaloExchange::HaloExchange(const HaloParts& parts, std::vector<HaloLink> links) : parts_(parts) {
  std::ranges::sort(links, {}, &HaloLink::rank);
  std::uint64_t bytes = 0;
  for (HaloLink& link : links) {
    const bool is_local = parts.node.job.places[link.rank].node == parts.node.index;
    const std::uint64_t place = std::exchange(bytes, bytes + Mailbox(link.send).bytes());
    (is_local ? local_ : remote_).push_back({std::move(link), place});
  }
  workspace_ = Workspace(parts.memory, bytes);
  for (const Link& link : remote_) {
    for (const int step : {0, 1}) own(link)[Mailbox(link.send).copy_at(step)] = {};
  }
}

std::uint64_t HaloExchange::place_for(int rank) const {
  return workspace_.offset() + std::ranges::find(local_, rank, &Link::rank)->place;
}

void HaloExchange::connect(std::uint64_t context,
                           const std::function<std::uint64_t(int rank)>& place_of) {
  context_ = context;
  for (Link& link : local_) {
    const int local = parts_.node.job.places[link.rank].local;
    // One that cannot be mapped is null, and has raised the alarm.
    link.theirs =
        parts_.memory.view(local, {place_of(link.rank), Mailbox(link.receive).bytes()}).data();
    word_at(own(link)).store(stamp(1));
  }
}

RegionId HaloExchange::region(std::uint64_t step) const { return hash_of(context_, step) | 1; }

void HaloExchange::release(ScatteredBlock::Arrays arrays) {
  arrays_ = arrays;
  state_ = State::released;
  ++step_;
  waits_since_ = kNever;
  missing_ = remote_.size() + local_.size();
  for (Link& link : remote_) link.arrived = 0;
  for (Link& link : local_) link.arrived = 0;
}

void HaloExchange::retire() {
  if (state_ == State::released) --step_;
  state_ = State::retired;
  for (const Link& link : local_) word_at(own(link)).store(0);
}

/// Neighbours on the node come first, so that they can copy while this rank sends.
void HaloExchange::pack() const {
  const Node& node = parts_.node;
  for (const Link& link : local_) {
    const Mailbox mailbox(link.send);
    link.send.pack(arrays_, own(link) + mailbox.copy_at(step_),
                   link.send.bytes() >= kLeastStreamed);
    word_at(own(link) + mailbox.stamp_at(step_)).store(stamp(step_));
    Bell& bell = node.ranks[node.job.places[link.rank].local].queues->caller_bell;
    if (bell.has_dozers()) node.waker.wake_rank(bell);
  }
  for (const Link& link : remote_)
    link.send.pack(arrays_, own(link) + Mailbox(link.send).copy_at(step_), false);
}

void HaloExchange::prepare() {
  if (remote_.empty()) return;
  if (opened_ != step_) parts_.transport.open(region(opened_ = step_), 0, 1, *this);
  if (!is_started() || std::exchange(written_, step_) == step_) return;
  const auto self = static_cast<std::uint32_t>(parts_.node.ranks[parts_.local].rank);
  for (const Link& link : remote_) {
    const Bytes copy(own(link) + Mailbox(link.send).copy_at(step_), carried(link.send));
    parts_.transport.write(region(step_), {static_cast<std::uint16_t>(link.rank), 0, self, copy});
  }
}

/// The last step's region is still open, but has had all its bytes.
bool HaloExchange::write(std::uint32_t source, std::uint64_t offset, Bytes bytes) {
  if (is_retired()) return true;
  const auto link = std::ranges::lower_bound(remote_, static_cast<int>(source), {}, &Link::rank);
  if (link == remote_.end() || link->rank != static_cast<int>(source)) return false;
  const std::uint64_t whole = carried(link->receive);
  if (!fits(offset, bytes.size(), whole) || !fits(link->arrived, bytes.size(), whole)) return false;
  link->receive.unpack(bytes, offset, arrays_);
  link->arrived += bytes.size();
  if (link->arrived == whole) --missing_;
  return true;
}

/// Copies some of the block of a rank of this node, if that is there.
bool HaloExchange::take(Link& link, std::uint64_t& budget) {
  const Mailbox mailbox(link.receive);
  const std::uint64_t bytes = std::min(carried(link.receive) - link.arrived, budget);
  if (bytes == 0 || link.theirs == nullptr ||
      word_at(link.theirs + mailbox.stamp_at(step_)).load() != stamp(step_))
    return false;
  link.receive.unpack({link.theirs + mailbox.copy_at(step_) + link.arrived, bytes}, link.arrived,
                      arrays_);
  budget -= bytes;
  link.arrived += bytes;
  if (link.arrived != carried(link.receive)) return true;
  word_at(own(link)).store(stamp(step_ + 1), std::memory_order_release);
  --missing_;
  return true;
}

bool HaloExchange::finish() {
  bool worked = false;
  std::uint64_t budget = kMostTakenInAPass;
  for (Link& link : local_) worked |= take(link, budget);
  if (!is_started() || missing_ != 0) return worked;
  // The program would compute, and leave the rest of its blocks to a thread that has to be woken.
  if (!remote_.empty() && (written_ != step_ || parts_.transport.blocks_out(region(step_)).unsent))
    return worked;
  // A neighbour that has had its error may have reused what was just copied.
  if (parts_.node.has_halted()) return worked;
  close_up_to(std::min(step_ - 1, opened_), Closing::commit);
  state_ = State::idle;
  return true;
}

void HaloExchange::close_up_to(std::uint64_t step, Closing closing) {
  while (closed_ < step) parts_.transport.close(region(++closed_), 0, closing);
}

bool HaloExchange::uses(const Extent& addresses) const {
  return std::ranges::any_of(arrays_,
                             [&](Bytes each) { return overlap(extent_of(each), addresses); });
}

bool HaloExchange::any_section(ScatteredBlock HaloLink::*side, ScatteredBlock::Arrays arrays,
                               const std::function<bool(const Footprint&)>& test) const {
  const auto in_link = [&](const Link& link) { return (link.*side).any_section(arrays, test); };
  return std::ranges::any_of(local_, in_link) || std::ranges::any_of(remote_, in_link);
}

bool HaloExchange::fills(const Footprint& footprint) const {
  return uses(footprint.hull()) &&
         any_section(&HaloLink::receive, arrays_,
                     [&](const Footprint& cells) { return cells.overlaps(footprint); });
}

bool HaloExchange::moves_blocks() const {
  for (std::uint64_t step = closed_ + 1; step <= written_; ++step) {
    if (parts_.transport.blocks_out(region(step)).on_their_way) return true;
  }
  return false;
}

Duration HaloExchange::wait_for_other_nodes(Time now) {
  const auto has_come = [](const Link& link) { return link.arrived == carried(link.receive); };
  if (!is_started() || std::ranges::all_of(remote_, has_come)) return {};
  waits_since_ = std::min(waits_since_, now);
  return now - waits_since_;
}

bool HaloExchange::try_to_end() {
  // A neighbour that has ended may have anything there, but not this stamp.
  const auto has_yet_to_read = [&](const Link& link) {
    return link.theirs != nullptr && word_at(link.theirs).load() == stamp(step_);
  };
  if (moves_blocks() || std::ranges::any_of(local_, has_yet_to_read)) return false;
  close_up_to(written_, Closing::commit);
  close_up_to(opened_, Closing::cancel);
  return true;
}

}  // namespace landfall
