#pragma once

#include "base/queue.hpp"
#include "collective/mover.hpp"
#include "collective/parts.hpp"
#include "collective/schedule.hpp"
#include "collective/slots.hpp"

namespace landfall {

/// One rank's share in the blocks of one step. It copies those of its neighbours from their memory,
/// and has a Mover for those that cross the network.
class Transfer {
 public:
  Transfer(const StepParts& parts, Neighbourhood& neighbours, const Schedule& schedule,
           const StepId& id, RegionId region);
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() { close(Closing::cancel); }

  /// For a rank that has entered. Takes up the blocks of neighbours that have become ready.
  bool advance(bool all_entered, Time now);
  /// When advance() next has something to do unprompted.
  Time deadline() const { return is_open_ && mover_ ? mover_->deadline() : kNever; }
  /// Copies some of those. False if there was nothing to copy.
  bool copy();
  /// How many bytes that has moved so far.
  std::uint64_t copied() const { return copied_ + unpacked_; }
  /// All blocks for this rank are in place, and all that it sends is on its way.
  bool is_complete() const {
    return has_all_blocks() && unpacked_ == schedule_.shape().receive.packing.bytes();
  }

  /// Only the first call counts.
  void close(Closing closing);
  /// Whether the buffers are their owner's again.
  bool is_closed() const { return !is_open_ && (!mover_ || mover_->is_closed()); }

 private:
  struct Copy {
    Bytes from;
    std::byte* to = nullptr;
  };

  void show_landing();
  bool has_all_blocks() const {
    return unseen_.empty() && proxies_.empty() && copies_.empty() && !sizes_differ_ && has_landed_;
  }
  const Slot* slot_of(int index, Stamp Slot::*stamp);
  bool take_neighbour(int index, bool all_entered);
  bool take_relay(int index);
  void note_copy(int source, Bytes from);

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  const Membership& team_;
  const Schedule& schedule_;
  StepId id_;
  RegionId region_;
  std::unique_ptr<Mover> mover_;  ///< Null if the team has one node.

  std::vector<int> unseen_;   ///< Neighbours whose blocks are not ready yet.
  std::vector<int> proxies_;  ///< Those whose shared blocks from other nodes are not.
  Queue<Copy> copies_;
  std::uint64_t copied_ = 0;
  std::uint64_t unpacked_ = 0;
  bool is_open_ = true;
  bool has_landed_ = false;
  bool sizes_differ_ = false;  ///< The entry vote will find that too.
};

}  // namespace landfall
