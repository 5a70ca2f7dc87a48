#pragma once

#include "transport/udp/congestion.hpp"
#include "transport/udp/pacer.hpp"
#include "transport/udp/stall.hpp"

namespace landfall {

class Windows;

/// The congestion state of a socket's own link, which all its connections share.
struct SharedLink {
  CongestionWindow window;
  Stall stall = {};
  Time newest_echo = Time::min();          ///< When the newest answered datagram left.
  const Windows* last_admitted = nullptr;  ///< Whose train the window has let out last.
};

/// One connection's congestion control. A train must fit the link's window, and one for the peer:
/// the link's follows its best path, so it cannot see a queue in front of this peer.
class Windows {
 public:
  Windows(SharedLink& link, const CongestionWindow& first) : link_(link), peer_(first) {}

  /// By how much what counts as in flight has changed.
  void count(std::int64_t bytes) {
    for (CongestionWindow* window : both()) window->count(bytes);
  }
  void on_delivery(std::uint64_t bytes) {
    count(-static_cast<std::int64_t>(bytes));
    for (CongestionWindow* window : both()) window->on_delivery(bytes);
    undelivered_ -= std::min(undelivered_, bytes);
  }
  void on_loss(std::uint64_t bytes) {
    for (CongestionWindow* window : both()) window->on_loss(bytes);
  }
  void on_queueing(Duration delay, bool is_distance) {
    for (CongestionWindow* window : both()) window->on_queueing(delay, is_distance);
  }

  bool is_lossy() const { return peer_.is_lossy() || link_.window.is_lossy(); }
  bool have_room() { return link_.window.admits(peer_.in_flight()) && peer_.admits(0); }
  std::uint64_t largest_train() const {
    return std::min<std::uint64_t>({kTrainBytes, peer_.size(), link_.window.size()});
  }

  /// Trickles, clocked blocks and what is out to paused peers can fill the windows for good. So a
  /// connection with no train out may also send once the socket's last train has left the link.
  bool admit(Pacer& pacer, Time now) {
    const bool has_room = have_room();
    if (!has_room && undelivered_ != 0) return false;
    const Windows* last = link_.last_admitted;
    const bool is_admitted = has_room || link_.window.admits(0) || last == nullptr ||
                             last->undelivered_ == 0 || link_.stall.is_proven(link_.newest_echo);
    // The connection keeps its place until it can use it.
    is_refused_ = !is_admitted || (refused_at_ != kNever && !pacer.admits(now));
    return is_admitted;
  }
  /// An admitted train has left, and with it so many bytes are `out`.
  void on_admitted(std::uint64_t out, Time now) {
    undelivered_ = out;
    is_refused_ = false;
    refused_at_ = kNever;
    link_.last_admitted = this;
    link_.stall.restart(now);
  }
  void end_turn(Time now) {
    refused_at_ = std::exchange(is_refused_, false) ? std::min(refused_at_, now) : kNever;
  }
  /// Since when the connection has waited for the link's window with no train out, or kNever.
  Time refused_at() const { return refused_at_; }

  /// Whether it takes acknowledgments to get out the blocks that are left for this peer or for all.
  bool are_short_for(std::uint64_t for_peer, std::uint64_t for_all) {
    return peer_.in_flight() != 0 &&
           (peer_.is_short_for(for_peer) || link_.window.is_short_for(for_all));
  }
  /// After how many bytes to ask for one, which must stay well below both windows. `rivals` other
  /// connections have something to send.
  std::uint64_t ack_stride(std::size_t rivals) const {
    return std::min({std::max(kAckStride, peer_.in_flight() / 2), peer_.size() / 4,
                     link_.window.size() / 2 / (rivals + 2)});
  }

 private:
  std::array<CongestionWindow*, 2> both() { return {&link_.window, &peer_}; }

  SharedLink& link_;
  CongestionWindow peer_;
  /// What must yet be delivered before the last admitted train has been.
  std::uint64_t undelivered_ = 0;
  bool is_refused_ = false;  ///< In this turn.
  Time refused_at_ = kNever;
};

}  // namespace landfall
