#pragma once

#include "base/queue.hpp"
#include "collective/parts.hpp"
#include "collective/schedule.hpp"
#include "collective/slots.hpp"

namespace landfall {

/// One rank's share in moving the blocks of one step. It writes only the rank's own memory: blocks
/// from other nodes come through its window, and it copies those of its neighbours from theirs.
class Transfer final : private Window {
 public:
  Transfer(const StepParts& parts, Neighbourhood& neighbours, const Schedule& schedule,
           const StepId& id, WindowId window);
  /// Nothing is read or written afterwards.
  ~Transfer() override { parts_.transport.close(window_); }

  /// For a rank that has entered. Sends and notes the blocks of neighbours that have become ready.
  bool advance(bool all_entered, Time now);
  /// When advance() next has something to do unprompted.
  Time deadline() const { return carry_at_; }
  /// Copies some of those. False if there was nothing to copy.
  bool copy();
  /// All blocks for this rank are in place, and all that it carries is with the transport.
  bool is_complete() const {
    return has_all_blocks() && unpacked_ == schedule_.shape().receive.packing.bytes();
  }

 private:
  struct Copy {
    Bytes from;
    std::byte* to = nullptr;
  };

  bool has_all_blocks() const {
    return unseen_.empty() && proxies_.empty() && copies_.empty() && !sizes_differ_ &&
           landed_ == schedule_.remote_bytes();
  }
  bool place(std::uint32_t source, std::uint64_t offset, Bytes bytes) override;
  void write(std::byte* to, Bytes from) const;
  bool take_neighbour(int index, bool all_entered);
  Bytes block_of(int index, int target);
  void carry(Time now);
  bool take_relay(int index);
  void send(int index, bool sends_own);
  void note_copy(int source, Bytes from);
  int proxy_of(int source) const;

  const StepParts& parts_;
  Neighbourhood& neighbours_;
  const Membership& team_;
  const Schedule& schedule_;
  StepId id_;
  WindowId window_;
  bool streams_;

  std::vector<int> unseen_;    ///< Neighbours whose blocks are not ready yet.
  std::vector<int> proxies_;   ///< Those whose shared blocks from other nodes are not.
  std::vector<int> gathered_;  ///< Those whose small blocks wait for the others', to fill trains.
  Duration patience_;
  Time carry_at_ = kNever;
  Queue<Copy> copies_;
  std::uint64_t landed_ = 0;
  std::uint64_t unpacked_ = 0;
  bool owes_relay_;
  bool knows_all_entered_ = false;
  bool sizes_differ_ = false;  ///< The entry vote will find that too.
};

}  // namespace landfall
