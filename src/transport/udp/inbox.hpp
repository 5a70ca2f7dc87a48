#pragma once

#include <array>

#include "transport/udp/wire.hpp"

namespace landfall {

/// How far a sender may run ahead of the first number that is not acknowledged.
inline constexpr std::uint64_t kReach = 4032;

/// The receiving half of a channel: which numbers have arrived, and what to tell the sender.
class Inbox {
 public:
  enum class Arrival { fresh, duplicate, beyond_reach };

  explicit Inbox(std::uint64_t first_number) : next_(first_number), end_(first_number) {}

  Arrival classify(std::uint64_t number) const;
  /// Records a fresh datagram. True if a higher number came before it.
  bool accept(const Header& header);
  /// Notes the stamp of a probe or a duplicate.
  void notice(const Header& header);

  /// The first missing number.
  std::uint64_t next() const { return next_; }
  std::uint32_t newest_stamp() const { return newest_stamp_; }
  bool has_gap() const { return end_ != next_; }

  /// Fills in an acknowledgment, and returns its payload, which is valid until the next call.
  Bytes describe(Header& ack, std::array<std::uint64_t, kReach / 64 + 1>& words);

 private:
  static constexpr std::size_t kWords = kReach / 64 + 1;

  bool has(std::uint64_t number) const {
    return (seen_[number / 64 % kWords] >> number % 64 & 1) != 0;
  }
  std::uint32_t see_stamp(std::uint32_t stamp);

  std::uint64_t next_;
  std::uint64_t end_;               ///< One past the highest number.
  std::uint64_t newest_probe_ = 0;  ///< A late copy of a full probe proves nothing.
  std::uint32_t newest_stamp_ = 0;
  std::uint32_t lateness_ = 0;
  bool has_stamp_ = false;
  bool owes_full_answer_ = false;
  std::array<std::uint64_t, kWords> seen_ = {};  ///< A ring of bits for the numbers above next_.
};

}  // namespace landfall
