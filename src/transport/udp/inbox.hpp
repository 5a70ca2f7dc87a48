#pragma once

#include <array>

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

  Feedback report(Time now);
  /// Makes `header` an acknowledgment, and returns its payload, which lies in `words`.
  Bytes describe(Header& header, Bits& words);

 private:
  bool has(std::uint64_t number) const {
    return (seen_[number / 64 % seen_.size()] >> number % 64 & 1) != 0;
  }
  std::uint64_t& word_of(std::uint64_t number) { return seen_[number / 64 % seen_.size()]; }
  std::uint32_t see_stamp(std::uint32_t stamp, const Arrival& arrival);

  std::uint64_t next_;
  std::uint64_t end_;               ///< One past the highest number.
  std::uint64_t newest_probe_ = 0;  ///< A late copy of a full probe proves nothing.
  std::uint32_t newest_stamp_ = 0;
  std::uint32_t lateness_ = 0;
  std::optional<Arrival> newest_arrival_;
  bool owes_full_answer_ = false;
  Bits seen_ = {};  ///< A ring of bits for the numbers above next_.
};

}  // namespace landfall
