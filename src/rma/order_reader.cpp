#include "rma/order_reader.hpp"

#include <algorithm>

#include "base/copy.hpp"

namespace landfall {

OrderReader::ReceiveArea::ReceiveArea(OrderReader& reader, int local, const BlockOrder& order)
    : reader_(reader), local_(local), order_(order) {
  if (order.bytes == 0) return;
  const LocalRank& rank = reader.node_.ranks[local];
  if (!order.is_ordinary) hull_ = rank.at(order.hull).data();
  landed_ = reinterpret_cast<std::atomic<std::uint64_t>*>(
      rank.at({order.landed, sizeof *landed_}).data());
  if (order.blocks.table == 0) return;
  uneven_ = reinterpret_cast<const Extent*>(
      rank.at({order.blocks.table, order.blocks.count * sizeof(Extent)}).data());
}

bool OrderReader::ReceiveArea::write(std::uint32_t source, std::uint64_t offset, Bytes bytes) {
  const Blocks& blocks = order_.blocks;
  if (order_.bytes == 0 || !blocks.covers(source)) return false;
  const Extent block = uneven_ == nullptr ? blocks.evenly(source) : uneven_[source - blocks.first];
  if (!fits(offset, bytes.size(), block.bytes)) return false;
  const std::uint64_t place = block.offset - order_.hull.offset + offset;
  if (order_.is_ordinary) {
    reader_.ordinary_.write(local_, block.offset + offset, bytes);
  } else {
    copy_piece(hull_ + place, bytes, order_.is_bulk);
  }
  if (std::exchange(unreported_, unreported_ + bytes.size()) == 0) reader_.written_.push_back(this);
  return true;
}

void OrderReader::ReceiveArea::report() {
  const std::uint64_t bytes = std::exchange(unreported_, 0);
  if (reader_.ordinary_.has_failed(local_)) return;
  if (landed_->fetch_add(bytes) + bytes >= order_.bytes) reader_.wake(reader_.node_.ranks[local_]);
}

std::uint64_t OrderReader::ReceiveArea::awaited() const {
  if (order_.bytes == 0) return 0;
  return order_.bytes - std::min(order_.bytes, landed_->load(std::memory_order_relaxed));
}

bool OrderReader::awaits_at_least(std::uint64_t bytes) const {
  // A rank may have thousands of small steps open.
  constexpr std::size_t kMostAreas = 16;
  std::uint64_t awaited = 0;
  for (const auto& of_rank : areas_) {
    std::for_each_n(of_rank.begin(), std::min(of_rank.size(), kMostAreas),
                    [&](const auto& each) { awaited += each.second.awaited(); });
    if (awaited >= bytes) return true;
  }
  return false;
}

bool OrderReader::report_landings() {
  if (written_.empty()) return false;
  finish_streaming();
  for (ReceiveArea* area : written_) area->report();
  written_.clear();
  return true;
}

bool OrderReader::carry_out_orders() {
  bool found = false;
  for (int local = 0; local < std::ssize(node_.ranks); ++local) {
    BlockOrderRing& ring = node_.ranks[local].queues->block_orders;
    const std::uint64_t written = ring.written.load();
    std::uint64_t read = ring.read[lane_].load(std::memory_order_relaxed);
    if (read == written) continue;
    for (; read != written; ++read) carry_out(local, ring.orders[read % ring.kCapacity]);
    ring.read[lane_].store(read);
    if (ring.is_awaited.load() != 0 && ring.is_awaited.exchange(0) != 0) wake(node_.ranks[local]);
    found = true;
  }
  return found;
}

void OrderReader::carry_out(int local, const BlockOrder& order) {
  using Kind = BlockOrder::Kind;
  if (order.kind == Kind::open) {
    ReceiveArea& area = areas_[local].try_emplace(order.region, *this, local, order).first->second;
    transport_.open(order.region, local, order.targets, area);
    ordinary_areas_ += order.is_ordinary ? 1 : 0;
  } else if (order.kind == Kind::entered) {
    if (lane_ == kTellersLane) teller_.on_entered(order.region, local, order.hull.offset);
  } else if (order.kind == Kind::voted) {
    if (lane_ == kTellersLane) teller_.on_voted(order.region);
  } else if (order.kind != Kind::write) {
    close(local, order);
  } else if ((order.lanes >> lane_ & 1) != 0) {
    write_blocks(local, order);
  }
}

void OrderReader::close(int local, const BlockOrder& order) {
  report_landings();
  transport_.close(order.region, local,
                   order.kind == BlockOrder::Kind::commit ? Closing::commit : Closing::cancel);
  ordinary_areas_ -= areas_[local].extract(order.region).mapped().is_ordinary() ? 1 : 0;
  const auto found = std::ranges::find(referring_, std::pair(order.region, local));
  if (found == referring_.end()) return;
  referred_buffers_.erase(referred_buffers_.begin() + (found - referring_.begin()));
  referring_.erase(found);
}

void OrderReader::write_blocks(int local, const BlockOrder& order) {
  const LocalRank& rank = node_.ranks[local];
  BlockReader* reader = order.is_ordinary ? &ordinary_.reader_of(local) : nullptr;
  const Bytes hull =
      order.is_ordinary
          ? Bytes(reinterpret_cast<const std::byte*>(order.hull.offset), order.hull.bytes)
          : rank.at(order.hull);
  const std::span list(reinterpret_cast<const ListedBlock*>(rank.at(order.list).data()),
                       order.list.bytes / sizeof(ListedBlock));
  if (order.is_by_reference &&
      std::ranges::count(referring_, std::pair(order.region, local)) == 0) {
    referring_.emplace_back(order.region, local);
    referred_buffers_.push_back(hull);
  }
  for (const ListedBlock& block : list) {
    if (block.lane != lane_) continue;
    const auto [offset, bytes] = order.part.of(block.extent.bytes);
    if (bytes == 0) continue;
    const Bytes part = hull.subspan(block.extent.offset - order.hull.offset + offset, bytes);
    transport_.write(order.region, {block.node, block.target, order.source, part, reader, offset});
  }
}

void OrderReader::wake(const LocalRank& rank) const {
  Bell& bell = rank.queues->caller_bell;
  if (bell.has_dozers()) node_.waker.wake_rank(bell);
}

}  // namespace landfall
