#include "transport/udp/origin.hpp"

#include <algorithm>
#include <utility>

namespace landfall {

Origin::Origin(const Node& node, int lane, Carrier& carrier)
    : node_(node),
      lane_(lane),
      carrier_(carrier),
      sources_(divide_up(node.ranks.size(), node.job.lanes)) {}

bool Origin::collect() {
  bool found = false;
  for (int local = lane_; local < std::ssize(node_.ranks); local += node_.job.lanes) {
    found |= node_.ranks[local].queues->commands.drain(
        [&](std::uint16_t index) { post_cell(local, index); });
  }
  return found;
}

void Origin::post_cell(int local, std::uint16_t index) {
  RankQueues& queues = *node_.ranks[local].queues;
  WorkRequest& cell = queues.cells[index];
  const Place place = node_.job.places[cell.target];
  Put put{.data = queues.data_of(cell),
          .bytes = cell.request.bytes,
          .offset = cell.offset,
          .target = place.local,
          .owner = {static_cast<std::uint16_t>(local), index, Owner::Type::cell}};
  if (cell.ordered) put.flags |= kOrdered;
  if (cell.action != Action::put) {
    put.kind = cell.action == Action::get ? Kind::get : Kind::atomic;
    put.data = bytes_of(cell.request).data();
    put.bytes = sizeof(Operands);
    put.source = reply_address(put.owner);
    if (cell.action == Action::get) put.reply_bytes = cell.request.bytes;
    if (cell.request.fetches != 0) put.reply_bytes = sizeof(std::uint64_t);
  }

  Source& from = source(local);
  if (from.cells.size() <= index) from.cells.resize(index + 1);
  from.cells[index] = {static_cast<std::uint32_t>(put.bytes) + put.reply_bytes, put.reply_bytes};
  carrier_.carry(place.node, put);
}

void Origin::on_done(Owner owner, std::uint64_t bytes) {
  if (owner.type == Owner::Type::cell) advance_cell(owner.local, owner.index, bytes);
}

bool Origin::on_reply(const Datagram& reply) {
  const int local = reply.header.target;
  const std::uint32_t index = reply.header.source;
  if (local >= std::ssize(node_.ranks) || node_.job.lane_of_local(local) != lane_) return false;
  if (index >= source(local).cells.size()) return false;
  RankQueues& queues = *node_.ranks[local].queues;
  WorkRequest& cell = queues.cells[index];
  CellState& state = source(local).cells[index];
  const std::size_t size = reply.payload.size();
  if (size == 0 || size > state.reply_left) return false;
  if (!fits(reply.header.offset, size, std::max<std::size_t>(cell.request.bytes, 8))) return false;

  std::memcpy(queues.data_of(cell) + reply.header.offset, reply.payload.data(), size);
  state.reply_left -= size;
  advance_cell(local, static_cast<std::uint16_t>(index), size);
  return true;
}

void Origin::advance_cell(int local, std::uint16_t index, std::uint64_t bytes) {
  Source& from = source(local);
  CellState& cell = from.cells[index];
  cell.unfinished -= bytes;
  if (cell.unfinished != 0) return;
  from.has_news = true;
  node_.ranks[local].queues->completions.push(index);
}

void Origin::publish() {
  for (int local = lane_; local < std::ssize(node_.ranks); local += node_.job.lanes) {
    if (std::exchange(source(local).has_news, false)) {
      node_.waker.wake_rank(node_.ranks[local].queues->caller_bell);
    }
  }
}

}  // namespace landfall
