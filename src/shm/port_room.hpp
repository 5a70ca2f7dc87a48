#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.hpp"

namespace landfall {

/// How much may be on its way to a node before the queue of its switch port overflows. There is no
/// such limit until losses or ECN marks show one. All its sockets share this account, and all
/// zeroes is a fresh one. See journal/tails.md.
class alignas(kCacheLine) PortRoom {
 public:
  /// The bytes of data that have come to a socket.
  struct Tally {
    std::uint64_t all = 0;
    std::uint64_t dropped = 0;  ///< Their first copy may have found a queue full.
    std::uint64_t queued = 0;   ///< Their sender's data waits for a link.
  };
  /// Less is not worth a call of add().
  static constexpr std::uint64_t kLeastReport = 128 << 10;

  /// Sockets may race, and then misjudge one sample.
  void add(const Tally& tally);
  /// So many bytes have come with a switch's mark of congestion.
  void on_marked(std::uint64_t bytes) { marked_ += bytes; }

  /// In bytes, or 0 if there is no limit.
  std::uint64_t room() const { return room_.load(std::memory_order_relaxed); }

  /// By how many the connections have changed that have ever sent data, and that have more to send.
  void count_senders(int known, int active) {
    known_ += known;
    active_ += active;
  }
  int known_senders() const { return known_.load(std::memory_order_relaxed); }
  int active_senders() const { return active_.load(std::memory_order_relaxed); }

 private:
  /// In shares of its bytes.
  struct Sample {
    double dropped;
    double marked;
    double queued;
  };

  // These return the next room.
  std::uint64_t judge_unlimited(const Sample& sample);
  std::uint64_t judge_limited(const Sample& sample, std::uint64_t room);
  std::uint64_t start_afresh(std::uint64_t room);
  bool loses_over(double tolerated, double most_excess, const Sample& sample);

  std::atomic<std::uint64_t> room_;

  alignas(kCacheLine) std::atomic<int> known_;
  std::atomic<int> active_;

  alignas(kCacheLine) std::atomic<std::uint64_t> all_;
  std::atomic<std::uint64_t> dropped_;
  std::atomic<std::uint64_t> queued_;
  std::atomic<std::uint64_t> marked_;

  std::atomic<double> chance_;     ///< The share that is lost however little is sent.
  std::atomic<double> mean_loss_;  ///< Under a limit.
  std::atomic<double> excess_;  ///< The sum of what recent samples have lost beyond the tolerated.
  std::atomic<int> samples_;    ///< Since the room was set or cut.
  std::atomic<bool> was_cut_;
};

}  // namespace landfall
