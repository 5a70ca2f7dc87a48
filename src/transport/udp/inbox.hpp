#pragma once

#include <array>
#include <vector>

#include "transport/udp/wire.hpp"

namespace landfall {

/// How far a sender may run ahead of the first number that is not acknowledged.
inline constexpr std::uint64_t kReach = 4032;

/// When a datagram reached its socket, and when it was read.
struct Arrival {
  Time queued;
  Time read;
};

/// The receiving half of a connection: which numbers have arrived, and what to tell the sender.
class Inbox {
 public:
  enum class Novelty { fresh, duplicate, beyond_reach };
  using Bits = std::array<std::uint64_t, kReach / 64 + 1>;

  explicit Inbox(std::uint64_t first_number) : next_(first_number), end_(first_number) {}

  Novelty classify(std::uint64_t number) const;
  /// Records a fresh datagram. True if a higher number came before it.
  bool accept(const Header& header, const Arrival& arrival);
  /// Notes the stamp of a probe or a duplicate.
  void notice(const Header& header, const Arrival& arrival);

  /// The first missing number.
  std::uint64_t next() const { return next_; }
  bool has_gap() const { return end_ != next_; }

  /// One report echoes one route.
  Feedback report(Time now);
  /// Whether a probe on some route has yet to be echoed.
  bool owes_echo() const;
  /// Makes `header` an acknowledgment, and returns its payload, which lies in `words`.
  Bytes describe(Header& header, Bits& words);

 private:
  /// The newest datagram that has come by one route.
  struct Sighting {
    Arrival arrival;
    std::uint32_t stamp = 0;
    Route route;
    bool is_asked = false;  ///< It is a probe.
    bool is_echoed = false;
  };

  bool has(std::uint64_t number) const {
    return (seen_[number / 64 % seen_.size()] >> number % 64 & 1) != 0;
  }
  std::uint64_t& word_of(std::uint64_t number) { return seen_[number / 64 % seen_.size()]; }
  std::uint32_t see(const Header& header, const Arrival& arrival);
  void see_other_route(Sighting sighting);
  Sighting take_echo();

  std::uint64_t next_;
  std::uint64_t end_;               ///< One past the highest number.
  std::uint64_t newest_probe_ = 0;  ///< A late copy of a full probe proves nothing.
  std::uint32_t lateness_ = 0;
  std::optional<Sighting> newest_;
  std::vector<Sighting> unechoed_;  ///< Of the other routes.
  bool echoed_newest_last_ = false;
  bool owes_full_answer_ = false;
  Bits seen_ = {};  ///< A ring of bits for the numbers above next_.
};

}  // namespace landfall
