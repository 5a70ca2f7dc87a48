#pragma once

#include <deque>
#include <list>

#include "base/time.hpp"
#include "bootstrap/launcher_checkpoints.hpp"

namespace landfall {

/// Hands pieces to the ranks that restore them, and never waits. A socket holds only some packets,
/// and Linux limits the descriptors that one user has on their way.
class PieceSender {
 public:
  void send(Fd socket, const std::vector<HeldPiece>& pieces, Time now);
  void advance(Time now);
  bool is_done() const { return deliveries_.empty(); }

 private:
  struct Delivery {
    Fd socket;
    std::deque<PackedPieces> packets;
    Time moved_at;
  };

  /// Returns whether nothing is left to do.
  static bool send_some(Delivery& delivery, Time now);

  std::list<Delivery> deliveries_;
};

}  // namespace landfall
