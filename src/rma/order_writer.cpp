#include "rma/order_writer.hpp"

namespace landfall {

OrderWriter::Serial OrderWriter::post(const BlockOrder& order) {
  BlockOrder chosen = order;
  using Kind = BlockOrder::Kind;
  if (order.kind == Kind::write) chosen.is_by_reference = trials_.on_write(order);
  if (order.kind == Kind::commit || order.kind == Kind::cancel) trials_.on_close(order);
  backlog_.push(chosen);
  const Serial serial = written_ + backlog_.size();
  write_backlog();
  return serial;
}

bool OrderWriter::write_backlog() {
  while (!backlog_.empty()) {
    if (written_ - known_read_ == BlockOrderRing::kCapacity) known_read_ = least_read();
    if (written_ - known_read_ == BlockOrderRing::kCapacity) return false;
    // A lane reads a commit before it does anything else, and need not be woken for that.
    const BlockOrder::Kind kind = backlog_.front().kind;
    if (kind != BlockOrder::Kind::commit)
      (kind < BlockOrder::Kind::entered ? owes_wake_up_ : owes_teller_wake_up_) = true;
    ring_.orders[written_ % BlockOrderRing::kCapacity] = backlog_.pop();
    ring_.written.store(++written_);
  }
  return true;
}

void OrderWriter::flush(Time now) {
  trials_.date(now);
  if (!write_backlog()) {
    await_lanes();
    write_backlog();
  }
  if (std::exchange(owes_teller_wake_up_, false) && !owes_wake_up_)
    node_.waker.wake_thread(kTellersLane);
  if (std::exchange(owes_wake_up_, false)) wake_lanes();
}

/// After a commit all blocks have landed and have been read once. So a lane that has yet to see the
/// order can only be resending, which it says before it looks at the ring.
bool OrderWriter::is_closed(Serial order, BlockOrder::Kind kind) {
  const auto all_lanes_are_done = [&] {
    for (int lane = 0; lane < node_.job.lanes; ++lane) {
      const ThreadStatus& status = node_.status.threads[lane];
      const bool is_harmless =
          kind == BlockOrder::Kind::commit && written_ >= order && status.resends.load() == 0;
      if (!is_harmless && ring_.read[lane].load() < order && status.halted.load() == 0)
        return false;
    }
    return true;
  };
  if (all_lanes_are_done()) return true;
  await_lanes();
  return all_lanes_are_done();
}

OrderWriter::Serial OrderWriter::least_read() const {
  Serial least = written_;
  for (int lane = 0; lane < node_.job.lanes; ++lane)
    least = std::min(least, ring_.read[lane].load());
  return least;
}

void OrderWriter::await_lanes() {
  // The flag may be left from a wait that was over before any lane saw it.
  if (ring_.is_awaited.exchange(1) == 0 || woken_for_ != written_) wake_lanes();
}

void OrderWriter::wake_lanes() {
  woken_for_ = written_;
  for (int lane = 0; lane < node_.job.lanes; ++lane) node_.waker.wake_thread(lane);
}

}  // namespace landfall
