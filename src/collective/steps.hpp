#pragma once

#include <optional>

#include "shm/node.hpp"

namespace landfall {

/// The stretches of a rank's memory that a step reads and writes.
struct Footprint {
  Extent send;
  Extent receive;
};

constexpr bool overlap(const Extent& a, const Extent& b) {
  return a.bytes != 0 && b.bytes != 0 && a.offset < b.offset + b.bytes &&
         b.offset < a.offset + a.bytes;
}

/// A rank's steps in progress. Nothing here waits.
///
/// A step that moves blocks goes through open(), start(), cast_votes() until is_decided(), and
/// close(). One that only votes leaves out start().
class Steps {
 public:
  using SlotIndex = std::uint16_t;

  Steps(const JobMap& job, int rank, RankQueues& queues, Waker& waker);

  /// Opens the window and casts the first vote. Throws if no slot is free, or if the receive area
  /// is in use by another step. `unattended` leaves the second vote to the library's thread.
  SlotIndex open(const Descriptor& descriptor, const Footprint& footprint, Bytes values = {},
                 bool unattended = false) {
    const SlotIndex index = reserve(descriptor, footprint, unattended);
    enter(index, values);
    return index;
  }
  // The two halves of open(). The engine sees nothing of the first.
  SlotIndex reserve(const Descriptor& descriptor, const Footprint& footprint, bool unattended);
  void enter(SlotIndex index, Bytes values);
  bool has_room() const { return uses_.size() < kSlots; }
  /// Throws if the send area lies under an open window.
  void check_send(const Footprint& footprint) const;
  bool can_start() const { return queues_.commands.room() != 0; }
  void start(SlotIndex index);
  /// Votes to commit each step whose blocks have all left and arrived.
  void cast_votes(Time now);

  bool is_decided(SlotIndex index) const {
    return slot(index).decided.load() == uses_[index].ticket;
  }
  /// When the second vote was cast, if it was.
  std::optional<Time> voted_at(SlotIndex index) const { return uses_[index].voted_at; }
  Slot& slot(SlotIndex index) const { return queues_.slots[index]; }

  /// Closes the window. A step that is not decided must have no vote waiting in the queues.
  void close(SlotIndex index);

  /// Whether an open step reads or writes any of `extent`.
  bool uses(const Extent& extent) const;
  bool has_started_step() const;
  /// Whether all members have entered a step that is not yet decided.
  bool moves_blocks() const;

 private:
  struct Use {
    std::uint64_t ticket = 0;  ///< 0 while the slot is free.
    Footprint footprint;
    bool started = false;
    std::optional<Time> voted_at;
  };

  void vote(SlotIndex index, Phase phase);

  int lane_;
  RankQueues& queues_;
  Waker& waker_;
  std::vector<Use> uses_;
  std::uint64_t last_ticket_ = 0;
};

}  // namespace landfall
