#pragma once

#include "base/queue.hpp"
#include "collective/mover.hpp"
#include "collective/sources.hpp"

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

  /// For a rank that has yet to enter. `part` begins at sent(), and goes only to other nodes.
  void send_early(const BlockPart& part);
  Fraction sent() const { return sent_; }
  /// For a rank that has entered. Takes up the blocks of neighbours that have become ready.
  bool advance(bool all_entered, Time now);
  /// When advance() next has something to do unprompted.
  Time deadline() const { return is_open_ && mover_ ? mover_->deadline() : kNever; }
  /// Copies some of those. False if there was nothing to copy.
  bool copy();
  /// How many bytes that has moved so far.
  std::uint64_t copied() const { return copied_; }
  /// All blocks for this rank are in place, and all that it sends is on its way.
  bool is_complete() const {
    return unseen_.empty() && proxies_.empty() && copies_.empty() && !has_failed_ && has_landed_;
  }

  /// Only the first call counts.
  void close(Closing closing);
  /// Whether the buffers are their owner's again.
  bool is_closed() const { return !is_open_ && (!mover_ || mover_->is_closed()); }

 private:
  struct Copy {
    Source from;
    std::uint64_t to = 0;  ///< An offset of the receive buffer.
  };

  void show_landing();
  const Slot* slot_of(int index, Stamp Slot::*stamp);
  bool take_neighbour(int index, bool all_entered);
  bool take_relay(int index);
  void note_copy(int source, const Source& from);
  std::size_t read_several();
  bool copy(const Source& from, std::uint64_t to);

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  const Membership& team_;
  const Schedule& schedule_;
  StepId id_;
  RegionId region_;
  Sources sources_;
  std::unique_ptr<Mover> mover_;  ///< Null if the team has one node.

  std::vector<int> unseen_;   ///< Neighbours whose blocks are not ready yet.
  std::vector<int> proxies_;  ///< Those whose shared blocks from other nodes are not.
  Fraction sent_;
  Queue<Copy> copies_;
  std::uint64_t copied_ = 0;
  std::vector<std::byte> between_;  ///< Holds what a reader cannot write straight to its place.
  bool is_open_ = true;
  bool has_landed_ = false;
  /// Sizes differ, which the entry vote will find too, or a neighbour cannot be read.
  bool has_failed_ = false;
};

}  // namespace landfall
