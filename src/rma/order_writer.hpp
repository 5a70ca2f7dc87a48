#pragma once

#include "base/queue.hpp"
#include "rma/sending_trials.hpp"
#include "shm/node.hpp"

namespace landfall {

/// A rank's side of its BlockOrderRing. Nothing here waits. After an answer that means "not yet",
/// the rank's bell rings when the answer may have changed.
class OrderWriter {
 public:
  /// Orders are numbered from 1.
  using Serial = std::uint64_t;

  OrderWriter(const Node& node, int local)
      : node_(node), ring_(node.ranks[local].queues->block_orders) {}

  Serial post(const BlockOrder& order);
  /// Writes what the ring had no room for, and wakes the lanes for all that is new.
  void flush(Time now);
  bool has_backlog() const { return !backlog_.empty(); }

  /// Whether no lane will touch the step's buffers again, after its `order` to commit or cancel.
  bool is_closed(Serial order, BlockOrder::Kind kind);

 private:
  bool write_backlog();
  Serial least_read() const;
  void await_lanes();
  void wake_lanes();

  const Node& node_;
  BlockOrderRing& ring_;
  Queue<BlockOrder> backlog_;
  SendingTrials trials_;
  Serial written_ = 0;
  Serial known_read_ = 0;
  Serial woken_for_ = 0;
  bool owes_wake_up_ = false;
  bool owes_teller_wake_up_ = false;
};

}  // namespace landfall
