#pragma once

#include "base/hash.hpp"
#include "shm/port_room.hpp"
#include "transport/udp/credit.hpp"

namespace landfall {

/// The receiver's side, at one socket: tells the node's PortRoom what arrives, and divides that
/// room among the senders.
class PortShares {
 public:
  explicit PortShares(PortRoom& port) : port_(port) {}

  void on_data(const Datagram& datagram) {
    const std::uint16_t flags = datagram.header.feedback.flags;
    const std::size_t bytes = datagram.payload.size();
    tally_.all += bytes;
    if ((flags & Feedback::kWasDropped) != 0) tally_.dropped += bytes;
    if ((flags & Feedback::kFillsLink) != 0) tally_.queued += bytes;
  }
  /// After the arrivals of a pass. So many bytes to this socket are `on_wire`, and in no queue.
  void review(const Credit& credit, std::uint64_t on_wire);
  /// What that sender may have out, or 0 if there is no limit.
  std::uint64_t share_of(const Credit::Account& account) const {
    return room_ == 0 ? 0 : divide(account);
  }

 private:
  std::uint64_t divide(const Credit::Account& account) const;

  PortRoom& port_;
  PortRoom::Tally tally_;
  std::uint64_t room_ = 0;
  std::uint64_t on_wire_ = 0;
  // As the node has been told.
  int known_ = 0;
  int active_ = 0;
};

/// The sender's side: keeps one connection to its share of the peer's port. Unlike the congestion
/// windows, it holds back replies and a step's last blocks too.
class PortShare {
 public:
  void set(std::uint64_t bytes) { share_ = bytes; }
  bool is_limited() const { return share_ != 0; }
  std::uint64_t largest_train() const;

  /// When a train may follow what is `in_flight`. kNever if that takes an acknowledgment.
  Time next_train_at(std::uint64_t in_flight) const;
  /// The connection has work again, and all other senders may have at the same moment.
  void on_start(Time now, Random& random);
  /// With that train, so much is `in_flight`.
  void on_train(std::uint64_t cost, std::uint64_t in_flight) {
    train_ = std::max(cost, train_ - train_ / 8);
    undelivered_ = in_flight;
  }
  void on_delivery(std::uint64_t cost, Time now) {
    if (undelivered_ == 0) return;
    undelivered_ -= std::min(undelivered_, cost);
    if (is_limited()) free_at_ = now + pause(queueing_);
  }
  /// How long a datagram has just waited on its way out.
  void on_queueing(Duration delay) {
    queueing_ += (delay - queueing_) / 4;
    usual_queueing_ += (delay - usual_queueing_) / 16;
  }
  /// Whether the loss of that number is a sign of a full queue. Chance seldom takes two in a row,
  /// but a small share has no two out.
  bool is_drop(std::uint64_t number) {
    return std::exchange(last_lost_, number) + 1 == number || is_limited();
  }
  bool fills_link() const { return queueing_ > kBusyLinkQueue; }

 private:
  Duration pause(Duration queueing) const;

  std::uint64_t share_ = 0;
  std::uint64_t train_ = 0;  ///< The cost of a recent one that no block's end has cut short.
  /// Before the last train has arrived. Small puts pass the share, and may always be in flight.
  std::uint64_t undelivered_ = 0;
  std::uint64_t last_lost_ = 0;
  Duration queueing_{};
  Duration usual_queueing_{};  ///< It outlasts the end of a step, in which the queue drains.
  Time free_at_;
};

}  // namespace landfall
