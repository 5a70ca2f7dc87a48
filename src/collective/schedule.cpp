#include "collective/schedule.hpp"

#include <fmt/format.h>

#include "collective/driver.hpp"

namespace landfall {
namespace {

Bytes source_of(const Exchange& exchange) {
  return exchange.pattern == Pattern::broadcast ? exchange.receive : exchange.send;
}

bool is_any(Pattern pattern, std::initializer_list<Pattern> patterns) {
  return std::ranges::count(patterns, pattern) != 0;
}

}  // namespace

Schedule::Schedule(const Membership& team, const Exchange& exchange, NodeMemory& memory,
                   std::uint64_t heap_bytes, bool is_plan)
    : team_(team),
      memory_(memory),
      shape_(shape_of(exchange, team.member(), team.size())),
      source_(source_of(exchange).data()),
      destination_(exchange.receive.data()),
      is_shared_(
          is_any(exchange.pattern, {Pattern::allgather, Pattern::allgatherv, Pattern::broadcast})),
      is_from_root_(
          is_any(exchange.pattern, {Pattern::scatter, Pattern::scatterv, Pattern::broadcast})) {
  auto send = locate(shape_.send, source_of(exchange), "send");
  auto receive = locate(shape_.receive, exchange.receive, "receive");
  reads_ = {shape_.send, source_};
  writes_ = {shape_.receive, destination_};
  const auto may_be_symmetric = [&](const Side& side, Bytes array,
                                    std::optional<std::uint64_t> buffer) {
    const Extent hull = side.callers_hull();
    if (buffer) return *buffer + hull.offset < heap_bytes;
    return hull.bytes != 0 && memory.may_be_reached(array.subspan(hull.offset, hull.bytes));
  };
  const bool reads_heap = may_be_symmetric(shape_.send, source_of(exchange), send);
  const bool writes_heap = may_be_symmetric(shape_.receive, exchange.receive, receive);
  awaits_entry_ = reads_heap || writes_heap;
  // A second address hides an overlap, and what lies there must not be staged before the entry.
  const bool is_hidden = reads_heap && (!send || (writes_heap && !receive));
  if (!packs() && (is_hidden || overwrites_own_blocks())) shape_.send.pack();
  packs_late_ = packs() && reads_heap;
  const bool is_ordinary =
      (!send && reads_.hull().bytes != 0) || (!receive && writes_.hull().bytes != 0);
  driver_ = choose_driver(team, is_plan && !is_ordinary);
  count_blocks();
  const bool lanes_write = driver_ == Driver::lanes && incoming_.bytes != 0;
  if (!send) lent_send_ = lend(shape_.send, source_, Use::read, outgoing_);
  if (!receive) lent_receive_ = lend(shape_.receive, destination_, Use::write, incoming_);
  if (lent_receive_) receive = reinterpret_cast<std::uintptr_t>(destination_);
  if (lanes_write && !receive && shape_.receive.packing.empty()) shape_.receive.pack();
  packed_send_ = Workspace(memory, shape_.send.packing.bytes());
  packed_receive_ = Workspace(memory, shape_.receive.packing.bytes());
  if (packed_send_) send = packed_send_.offset();
  if (packed_receive_) receive = packed_receive_.offset();

  const bool has_neighbours = team.neighbours().size() > 1;
  const bool relays = has_neighbours && is_shared_ && incoming_.bytes != 0;
  if (reads_.hull().bytes != 0 && (has_neighbours || driver_ == Driver::lanes))
    send_ = show(send ? shape_.send : read_by_neighbours(), send);
  if (relays || lanes_write) receive_ = show(shape_.receive, receive);
  if (relays) relay_ = receive_.blocks;
  if (driver_ == Driver::lanes) list_blocks();
}

/// The offset of `buffer`, unless it is in ordinary memory or has no blocks.
std::optional<std::uint64_t> Schedule::locate(const Side& side, Bytes buffer,
                                              const char* argument) const {
  const Extent hull = side.callers_hull();
  if (hull.bytes == 0) return std::nullopt;
  if (buffer.data() == nullptr) {
    throw Error(Code::invalid_argument,
                fmt::format("{}: `{}` is null", to_string(shape_.arguments.operation), argument));
  }
  const Bytes area = buffer.subspan(hull.offset, hull.bytes);
  const std::optional<std::uint64_t> offset = memory_.locate(area, argument);
  if (!offset) return std::nullopt;
  return *offset - hull.offset;
}

/// A rank's block for itself may be in place already, as in an allgather in place.
bool Schedule::overwrites_own_blocks() const {
  const int self = team_.member();
  const bool is_in_place =
      shape_.receive.packing.empty() && block_to(self).data() == block_from(self).data();
  return reads_.overlaps(writes_, {}, is_in_place ? extent_of(block_to(self)) : Extent{});
}

void Schedule::count_blocks() {
  for (int member = 0; member < team_.size(); ++member) {
    const std::uint64_t bytes = block_from(member).size();
    receive_bytes_ += bytes;
    hears_from_all_ &= bytes != 0 || member == team_.member();
    if (!team_.is_remote(member)) continue;
    if (!is_shared_ || proxy_of(member) == team_.member()) incoming_.add(bytes);
    outgoing_.add(block_to(member).size());
  }
  const auto [sent_blocks, sent_bytes] = outgoing_;
  // A halo gains nothing from a carrier. A root does, since its neighbours would be idle.
  const bool is_sparse = 4 * sent_blocks < team_.remote().size();
  const bool has_flows = sent_blocks * team_.neighbours().size() <= kMostRankFlows;
  needs_no_carrier_ =
      team_.neighbours().size() == 1 ||
      (!is_from_root_ && has_flows && (is_sparse || sent_bytes >= sent_blocks * kLargeBlockBytes));
}

int Schedule::proxy_of(int source) const {
  return team_.proxy(source, block_from(source).size(), team_.position_of(team_.member()));
}

bool Schedule::crosses(int source, int target, std::uint64_t bytes) const {
  return bytes != 0 &&
         (!is_shared_ || team_.proxy(source, bytes, team_.position_of(target)) == target);
}

/// For ordinary memory: decides whether lanes take this side where it lies. Neighbours need a copy
/// of shared blocks anyway.
LentPages Schedule::lend(const Side& side, const std::byte* buffer, Use use,
                         const Traffic& traffic) const {
  if (driver_ != Driver::lanes || is_shared_ || !side.packing.empty() || traffic.bytes == 0)
    return {};
  const Extent& hull = (use == Use::read ? reads_ : writes_).hull();
  return memory_.suits_lanes(hull, use, traffic) ? LentPages(side, buffer, use) : LentPages();
}

void Schedule::list_blocks() {
  const Side& sent = lent_send_ ? shape_.send : send_.side;
  const std::uint64_t start = lent_send_ ? reinterpret_cast<std::uintptr_t>(source_) : send_.buffer;
  std::vector<std::pair<int, Extent>> blocks;
  blocks.reserve(sent.blocks.count);
  for (const int position : team_.partners()) {
    for (const int target : team_.members_at(position)) {
      if (!sent.blocks.covers(target)) continue;
      const Extent block = sent.of(target);
      if (crosses(team_.member(), target, block.bytes))
        blocks.push_back({target, {start + block.offset, block.bytes}});
    }
  }
  const Extent hull = receive_.side.hull();
  block_list_.emplace(team_, memory_, blocks, is_from_root_, receive_.blocks,
                      Extent{receive_.buffer + hull.offset, hull.bytes}, incoming_.bytes);
  block_list_->set_ordinary(static_cast<bool>(lent_send_), static_cast<bool>(lent_receive_));
}

Side Schedule::read_by_neighbours() const {
  const bool is_sent_in_place =
      driver_ == Driver::lanes ? static_cast<bool>(lent_send_) : needs_no_carrier_;
  if (!is_sent_in_place || is_shared_) return shape_.send;
  Side side{{0, static_cast<std::uint32_t>(team_.size()), {}, 0, 0},
            std::vector<Extent>(team_.size())};
  for (const int member : team_.neighbours()) {
    if (member != team_.member()) side.uneven[member].bytes = block_to(member).size();
  }
  return side;
}

/// Without a `buffer`, in a copy.
Schedule::Shown Schedule::show(Side side, std::optional<std::uint64_t> buffer) const {
  Shown shown;
  if (!buffer) {
    side = side.packed();
    shown.copy = Workspace(memory_, side.hull().bytes);
    buffer = shown.copy.offset();
  }
  shown.buffer = *buffer;
  shown.blocks = side.blocks;
  shown.blocks.even.offset += *buffer;
  if (!side.uneven.empty()) {
    shown.table = Workspace(memory_, side.uneven.size() * sizeof(Extent));
    shown.blocks.table = shown.table.offset();
    std::ranges::transform(side.uneven, reinterpret_cast<Extent*>(shown.table.data()),
                           [&](const Extent& block) {
                             return Extent{*buffer + block.offset, block.bytes};
                           });
  }
  shown.side = std::move(side);
  return shown;
}

bool Schedule::stage(std::uint64_t& done) const {
  lent_send_.fault_in(memory_, done);
  if (done < lent_send_.bytes()) return false;
  std::uint64_t copied = done - lent_send_.bytes();
  const bool is_complete = copy_send(copied);
  done = lent_send_.bytes() + copied;
  return is_complete;
}

bool Schedule::copy_send(std::uint64_t& done) const {
  if (packs() && !packs_late_) return !pack(done) || done == shape_.send.packing.bytes();
  if (!send_.copy) return true;
  const Side& staged = send_.side;
  const std::uint64_t bytes = staged.hull().bytes;
  const std::uint64_t end = std::min(done + kCopyBytesPerPass, bytes);
  const auto copy = [&](const Extent& block, const std::byte* source) {
    const std::uint64_t from = std::max(block.offset, done);
    const std::uint64_t to = std::min(block.offset + block.bytes, end);
    if (from < to) std::memcpy(send_.copy.data() + from, source + (from - block.offset), to - from);
  };
  if (staged.uneven.empty()) {
    copy({0, bytes}, source_);
  } else {
    for (std::uint32_t member = staged.blocks.first; staged.blocks.covers(member); ++member)
      copy(staged.of(member), block_to(member).data());
  }
  done = end;
  return done == bytes;
}

bool Schedule::pack(std::uint64_t& done) const {
  if (done == shape_.send.packing.bytes()) return false;
  done = shape_.send.packing.pack(source_, packed_send_.data(), done, kCopyBytesPerPass);
  return true;
}

bool Schedule::unpack(std::uint64_t& done) const {
  if (done == shape_.receive.packing.bytes()) return false;
  done =
      shape_.receive.packing.unpack(packed_receive_.data(), destination_, done, kCopyBytesPerPass);
  return true;
}

Bytes Schedule::block_to(std::uint32_t member) const {
  const std::byte* base = packed_send_ ? packed_send_.data() : source_;
  const Extent block = shape_.send.blocks.covers(member) ? shape_.send.of(member) : Extent{};
  return block.bytes == 0 ? Bytes() : Bytes(base + block.offset, block.bytes);
}

std::span<std::byte> Schedule::block_from(std::uint32_t member) const {
  const Extent block = shape_.receive.blocks.covers(member) ? shape_.receive.of(member) : Extent{};
  if (block.bytes == 0) return {};
  return {(packed_receive_ ? packed_receive_.data() : destination_) + block.offset, block.bytes};
}

std::byte* Schedule::relay_copy(std::uint32_t member) const {
  return receive_.copy ? receive_.copy.data() + receive_.side.of(member).offset : nullptr;
}

}  // namespace landfall
