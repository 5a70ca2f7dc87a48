#pragma once

#include <deque>

#include "transport/transport.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// Datagrams for windows that are not open yet. It only extends the socket's buffer: nothing in it
/// has been acknowledged, so what does not fit is lost as on any network, and blocks no other step.
class Backlog {
 public:
  explicit Backlog(std::uint64_t capacity) : capacity_(capacity) {}

  void hold(const Datagram& datagram, Time arrived) {
    const Bytes payload = datagram.header.kind == Kind::block ? datagram.payload : Bytes();
    held_.push_back({datagram.header, {payload.begin(), payload.end()}, arrived});
    bytes_ += held_.back().cost();
    for (; bytes_ > capacity_; held_.pop_front()) bytes_ -= held_.front().cost();
  }

  /// Calls deliver(datagram, arrived) for all that came for `id`.
  template <class Deliver>
  void release(WindowId id, Deliver deliver) {
    std::erase_if(held_, [&](const Held& each) {
      if (each.header.window != id) return false;
      deliver(Datagram{each.header, each.payload}, each.arrived);
      bytes_ -= each.cost();
      return true;
    });
  }

  /// Late copies and the blocks of a step that the members disagreed on are never asked for.
  void drop_older_than(Time time) {
    for (; !held_.empty() && held_.front().arrived < time; held_.pop_front())
      bytes_ -= held_.front().cost();
  }

 private:
  struct Held {
    Header header;
    std::vector<std::byte> payload;
    Time arrived;

    std::uint64_t cost() const { return sizeof(Held) + payload.size(); }
  };

  std::uint64_t capacity_;
  std::uint64_t bytes_ = 0;
  std::deque<Held> held_;
};

}  // namespace landfall
