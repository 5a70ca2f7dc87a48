#include "transport/udp/origin.hpp"

#include <algorithm>
#include <utility>

namespace landfall {

void report_transfer(std::atomic<std::uint64_t>& word, std::uint64_t ticket, const Slot& slot,
                     RankQueues& queues, Waker& waker) {
  const std::uint32_t lanes =
      slot.descriptor.expected_lanes;  // The rank may move on after the store.
  word.store(ticket);
  if (!slot.transferred(ticket, lanes)) return;
  waker.wake_rank(slot.unattended.load() != 0 ? queues.library_bell : queues.caller_bell);
}

Origin::Origin(const Node& node, int lane, Carrier& carrier, CrewMember& crew)
    : node_(node),
      lane_(lane),
      carrier_(carrier),
      crew_(crew),
      sources_(divide_up(node.ranks.size(), node.job.lanes)) {}

bool Origin::collect() {
  bool found = false;
  for (int local = lane_; local < std::ssize(node_.ranks); local += node_.job.lanes) {
    Source& from = source(local);
    found |= node_.ranks[local].queues->commands.drain([&](const Command& command) {
      if (command.ticket == 0) return post_cell(local, static_cast<std::uint16_t>(command.index));
      from.steps.push_back({command.ticket, from.serial, from.open_cells, command.index, false});
    });
    found |= expand_ready_steps(local);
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
  from.cells[index] = {from.serial++, static_cast<std::uint32_t>(put.bytes) + put.reply_bytes,
                       put.reply_bytes};
  ++from.open_cells;
  carrier_.carry(place.node, put);
}

bool Origin::expand_ready_steps(int local) {
  const RankQueues& queues = *node_.ranks[local].queues;
  std::vector<Step>& steps = source(local).steps;
  // A step that ended in a mismatch never becomes ready.
  std::erase_if(steps, [&](const Step& step) {
    return !step.expanded && queues.slots[step.slot].decided.load() >= step.ticket;
  });
  bool found = false;
  for (Step& step : steps) {
    if (step.expanded || queues.slots[step.slot].ready.load() != step.ticket) continue;
    if (step.unfinished != 0) continue;  // A plan's blocks must not pass a put from before a fence.
    expand(local, step);
    found = true;
  }
  if (found) finish_steps(local);
  return found;
}

void Origin::expand(int local, Step& step) {
  const LocalRank& rank = node_.ranks[local];
  const Descriptor& descriptor = rank.queues->slots[step.slot].descriptor;
  const Blocks& blocks = descriptor.send;
  const Roster& roster = descriptor.roster;
  const std::span members = roster.members(rank.memory.data());
  Put put{.window = descriptor.ballot.id.window(),
          .source = roster.member,
          .kind = Kind::block,
          .owner = {static_cast<std::uint16_t>(local), static_cast<std::uint16_t>(step.slot),
                    Owner::Type::step}};
  const auto carry = [&](Place place, const Extent& block) {
    put.data = rank.memory.data() + block.offset;
    put.bytes = block.bytes;
    put.target = place.local;
    step.unfinished += block.bytes;
    if (block.bytes != 0) carrier_.carry(place.node, put);
  };
  step.expanded = true;

  // Each rank starts with its successor, so that no target hears from everybody at once.
  if (blocks.is_shared()) {
    put.flags |= kForAllMembers;
    const std::span nodes = roster.nodes(rank.memory.data());
    const bool skips_home = descriptor.skips_self != 0 && roster.local_members == 1;
    for (std::size_t i = 1; i <= nodes.size() - (skips_home ? 1 : 0); ++i) {
      carry({nodes[(roster.node_position + i) % nodes.size()], 0}, blocks.even);
    }
    return;
  }
  for (std::uint32_t i = 1; i <= blocks.count; ++i) {
    const std::uint32_t member = blocks.first + (roster.member + i) % blocks.count;
    if (member == roster.member && descriptor.skips_self != 0) continue;
    carry(node_.job.places[members[member]], blocks.of(member, rank.memory.data()));
  }
}

void Origin::on_done(Owner owner, std::uint64_t bytes) {
  if (owner.type == Owner::Type::cell) advance_cell(owner.local, owner.index, bytes);
  if (owner.type != Owner::Type::step) return;
  const int home = node_.job.lane_of_local(owner.local);
  if (home != lane_) return crew_.tell(home, Flushed{owner, bytes});
  Step& step = *std::ranges::find_if(source(owner.local).steps, [&](const Step& candidate) {
    return candidate.slot == owner.index && candidate.expanded;
  });
  step.unfinished -= bytes;
  if (step.unfinished == 0) finish_steps(owner.local);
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
  --from.open_cells;
  from.has_news = true;
  node_.ranks[local].queues->completions.push(index);
  for (Step& step : from.steps) step.unfinished -= cell.serial < step.serial ? 1 : 0;
  finish_steps(local);
}

void Origin::finish_steps(int local) {
  RankQueues& queues = *node_.ranks[local].queues;
  std::erase_if(source(local).steps, [&](const Step& step) {
    if (!step.expanded || step.unfinished != 0) return false;
    Slot& slot = queues.slots[step.slot];
    report_transfer(slot.flushed, step.ticket, slot, queues, node_.waker);
    return true;
  });
}

void Origin::publish() {
  for (int local = lane_; local < std::ssize(node_.ranks); local += node_.job.lanes) {
    if (std::exchange(source(local).has_news, false)) {
      node_.waker.wake_rank(node_.ranks[local].queues->caller_bell);
    }
  }
}

}  // namespace landfall
