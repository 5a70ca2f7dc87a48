#include "collective/steps.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall {

Steps::Steps(const JobMap& job, int rank, RankQueues& queues, Waker& waker)
    : lane_(job.lane_of(rank)), queues_(queues), waker_(waker) {}

Steps::SlotIndex Steps::reserve(const Descriptor& descriptor, const Footprint& footprint,
                                bool unattended) {
  if (uses(footprint.receive)) {
    throw Error(Code::invalid_argument,
                "`receive` overlaps a buffer of a released or started plan");
  }
  const auto index =
      static_cast<SlotIndex>(std::ranges::find(uses_, 0, &Use::ticket) - uses_.begin());
  // Half the slots stay free for blocking calls.
  if (index >= (unattended ? kSlots / 2 : kSlots)) {
    throw Error(Code::invalid_argument,
                unattended
                    ? fmt::format("more than {} plans are released or started at once", kSlots / 2)
                    : fmt::format("more than {} steps are in progress", kSlots));
  }
  if (index == uses_.size()) {
    uses_.emplace_back();
    queues_.slots_used.store(uses_.size());
  }
  uses_[index] = {++last_ticket_, footprint, false, std::nullopt};
  slot(index).descriptor = descriptor;
  slot(index).unattended.store(unattended ? 1 : 0, std::memory_order_relaxed);
  return index;
}

void Steps::enter(SlotIndex index, Bytes values) {
  Slot& opened = slot(index);
  std::copy(values.begin(), values.end(), opened.values.begin());
  opened.ticket.store(uses_[index].ticket, std::memory_order_release);
  if (opened.descriptor.expected_lanes != 0) {
    opened.window.store(opened.descriptor.ballot.id.window(), std::memory_order_release);
  }
  vote(index, Phase::ready);
}

void Steps::check_send(const Footprint& footprint) const {
  for (const Use& use : uses_) {
    if (!overlap(footprint.send, use.footprint.receive)) continue;
    throw Error(Code::invalid_argument,
                "`send` overlaps the receive area of a released or started plan");
  }
}

void Steps::start(SlotIndex index) {
  uses_[index].started = true;
  queues_.commands.push({uses_[index].ticket, index});
  // If it is not ready yet, the control thread wakes the lane then.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (slot(index).ready.load() == uses_[index].ticket || queues_.commands.room() < kCells) {
    waker_.wake_thread(lane_);
  }
}

void Steps::cast_votes(Time now) {
  for (std::size_t i = 0; i < uses_.size(); ++i) {
    Use& use = uses_[i];
    const Slot& used = queues_.slots[i];
    if (!use.started || use.voted_at) continue;
    if (!used.transferred(use.ticket, used.descriptor.expected_lanes)) continue;
    use.voted_at = now;
    vote(static_cast<SlotIndex>(i), Phase::commit);
  }
}

void Steps::vote(SlotIndex index, Phase phase) {
  queues_.votes.push({index, phase});
  waker_.wake_thread(kControl);
}

void Steps::close(SlotIndex index) {
  slot(index).window.store(0);
  slot(index).ticket.store(0, std::memory_order_release);
  uses_[index] = {};
}

bool Steps::uses(const Extent& extent) const {
  return std::ranges::any_of(uses_, [&](const Use& use) {
    return overlap(extent, use.footprint.receive) ||
           (use.started && overlap(extent, use.footprint.send));
  });
}

bool Steps::has_started_step() const {
  for (std::size_t i = 0; i < uses_.size(); ++i) {
    if (uses_[i].started && !is_decided(static_cast<SlotIndex>(i))) return true;
  }
  return false;
}

bool Steps::moves_blocks() const {
  for (std::size_t i = 0; i < uses_.size(); ++i) {
    const auto index = static_cast<SlotIndex>(i);
    if (uses_[i].started && slot(index).ready.load() == uses_[i].ticket && !is_decided(index))
      return true;
  }
  return false;
}

}  // namespace landfall
