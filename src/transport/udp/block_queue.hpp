#pragma once

#include <bitset>

#include "transport/udp/piece.hpp"

namespace landfall {

/// A bit for each of the ranks that a socket serves.
using Targets = std::bitset<kMaxRanksPerNode>;

/// One step's blocks for one peer, and how they stand against the blocks from that peer.
///
/// A block whose target is not known to be open leaves only as eager data, of which the peer keeps
/// a bounded amount. The rest waits here, and takes no number, window or credit.
class BlockQueue {
 public:
  explicit BlockQueue(RegionId id) : id_(id) {}

  RegionId id() const { return id_; }

  /// Returns its cost.
  std::uint64_t push(const Block& block);
  void on_open(const Targets& open);
  void on_all_open();
  /// Orders blocks in ordinary memory so that a few targets get theirs from all sources in a row.
  /// Each end then copies several with one system call, where the target's would copy only one.
  void tile();

  /// Of all that is left, and of the part whose targets are open.
  std::uint64_t cost() const { return ready_cost_ + waiting_cost_; }
  std::uint64_t ready_cost() const { return ready_cost_; }
  /// Whether it has a block to send, or a question to ask.
  bool has_work() const { return ready_cost_ != 0 || (waiting_cost_ != 0 && !has_asked); }
  bool awaits_first_notice() const { return has_asked && !has_news_ && waiting_cost_ != 0; }
  std::uint64_t eager_cost() const { return eager_cost_; }

  /// The next piece, which is eager if no block is ready. It must have work.
  Piece front(std::size_t max_payload) const;
  /// Makes `front` a run, by adding the next piece of its block while may_add(bytes, cost) holds.
  template <class MayAdd>
  void lengthen(Piece& front, MayAdd may_add) const {
    const auto& [block, offset] = (ready_.empty() ? waiting_ : ready_).front();
    const Bytes rest = block.bytes.subspan(offset);
    const std::size_t cut = front.data.size();
    std::size_t size = cut;
    for (; size != rest.size(); ++front.count) {
      const std::size_t more = std::min(cut, rest.size() - size);
      if (!may_add(more, more + (size + more == rest.size() ? kCostPerPut : 0))) break;
      size += more;
    }
    front.cut = static_cast<std::uint16_t>(cut);
    front.data = rest.first(size);
    if (size == rest.size()) front.flags |= kEndsPut;
  }
  void advance(const Piece& front);

  bool has_unacknowledged() const { return unacknowledged_ != 0; }
  void on_acknowledged(std::uint64_t cost) { unacknowledged_ -= cost; }
  void on_received(std::uint64_t cost) { balance_ += static_cast<std::int64_t>(cost); }
  /// A rank that is late does not read its socket, and must not hold up the blocks for others.
  void on_silence();
  /// Whether the peer has sent more than it has been sent. The reply needs no window.
  bool owes_reply() const { return balance_ > 0; }
  bool expects_reply() const { return balance_ < 0; }
  /// What is unacknowledged, but does not count as in flight, since the peer has sent as much.
  std::uint64_t answered() const {
    return unacknowledged_ - std::clamp<std::int64_t>(-balance_, 0, unacknowledged_);
  }

  bool has_asked = false;
  bool has_notice = false;
  bool has_last_notice = false;  ///< The peer has forgotten the question.
  bool has_sent = false;
  bool all_open_here = false;
  bool is_admitted = false;  ///< It is among those that its step serves at once.
  bool in_rotation = false;  ///< Of its connection.

 private:
  struct Rest {
    Block block;
    std::uint64_t offset = 0;

    std::uint64_t cost() const { return block.bytes.size() - offset + kCostPerPut; }
  };

  RegionId id_;
  Queue<Rest> ready_;
  Queue<Rest> waiting_;
  Targets open_;
  std::size_t untiled_ = 0;
  bool all_open_ = false;
  bool has_news_ = false;
  std::uint64_t ready_cost_ = 0;
  std::uint64_t waiting_cost_ = 0;
  std::uint64_t eager_cost_ = 0;
  std::int64_t unacknowledged_ = 0;
  std::int64_t balance_ = 0;  ///< Received less sent.
};

}  // namespace landfall
