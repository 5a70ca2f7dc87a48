#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace landfall {

/// Holds one socket's data, resends included, to a rate, once a link is overloaded so far that no
/// window helps: a thousand senders may share room for less than a datagram each.
///
/// It costs nothing until half of all that is sent has been lost several times running.
/// See journal/shared-links.md.
class Pacer {
 public:
  /// If not, deadline() says when to ask again.
  bool admits(Time now) {
    if (now >= free_at_) return true;
    refused_ = is_limiting_ = true;
    return false;
  }
  /// The `bytes` are that `share` of a piece.
  void on_send(std::uint64_t bytes, Time now, double share = 1) {
    sent_bytes_ += bytes;
    if (rate_ != 0) charge(bytes, now, share);
  }
  /// Call at the start of each pass.
  void begin(Time now) { refused_ = refused_ && now < free_at_; }
  Time deadline() const { return refused_ ? free_at_ : kNever; }

  void on_lost_resend() { lost_resend_ = true; }
  /// Some of the fragments of a piece that left at `sent` are missing. If the rate has been
  /// lowered since, that is no news.
  void on_incomplete(Time sent) { incomplete_ += sent >= slowed_at_ ? 1 : 0; }
  /// What one acknowledgment has shown, in datagrams.
  void on_outcomes(std::uint64_t arrived, std::uint64_t lost, Time now);
  /// In bytes a second, or 0 if there is no limit.
  double rate() const { return rate_; }
  /// Whether the largest datagram would take a second.
  bool is_crawling() const { return rate_ != 0 && rate_ < kCrawl; }

 private:
  static constexpr double kCrawl = 64 << 10;

  void charge(std::uint64_t bytes, Time now, double share);
  void end_sample(Duration length);

  double rate_ = 0;
  Time slowed_at_;
  Time free_at_;
  bool refused_ = false;

  Time sample_began_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t arrived_ = 0;
  std::uint64_t lost_ = 0;
  std::uint64_t incomplete_ = 0;
  bool lost_resend_ = false;
  bool is_limiting_ = false;
  int severe_samples_ = 0;
  int clean_samples_ = 0;
};

}  // namespace landfall
