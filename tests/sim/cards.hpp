#pragma once

#include "stage.hpp"
#include "transport/udp/wire.hpp"

namespace landfall::sim {

/// Each node's cards, with their speeds and their troubles.
class Cards {
 public:
  explicit Cards(Stage& stage);

  /// When the datagram is past the cards at both ends, unless it is lost.
  std::optional<Time> pass(int from, int to, int thread, const Outgoing& datagram, Time time);

  /// Of blocks and puts, by rail, since the last trouble has ended.
  const std::array<std::uint64_t, kMaxRails>& untroubled_bytes() const { return untroubled_bytes_; }

 private:
  /// Until when each direction is busy.
  struct Card {
    Time out;
    std::array<Time, 2> in;  ///< Only a bond has the second.
  };

  bool is_active(std::size_t trouble);

  Stage& stage_;
  std::vector<std::array<Card, kMaxRails>> cards_;  ///< By node.
  std::vector<Time> began_;                         ///< By trouble.
  std::uint64_t pieces_ = 0;
  std::array<std::uint64_t, kMaxRails> untroubled_bytes_ = {};
};

}  // namespace landfall::sim
