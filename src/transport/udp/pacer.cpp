#include "transport/udp/pacer.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

using Seconds = std::chrono::duration<double>;
using std::chrono::milliseconds;

/// Longer than the overflow of a socket on a fast path lasts.
constexpr Duration kShortestSample = milliseconds(20);
constexpr std::uint64_t kFullSample = 16;
/// At a low rate a sample ends after this long, with however few datagrams.
constexpr Duration kLongestSample = milliseconds(250);
/// Random loss alone leaves a piece of many fragments incomplete several times before it arrives.
constexpr std::uint64_t kTellingIncompletes = 6;
/// A cut that heals makes one severe sample, or two.
constexpr int kSevereSamples = 3;
/// Above the worst random loss that the library is meant for.
constexpr double kHighLoss = 0.25;
constexpr double kLowLoss = 0.15;
constexpr double kLeastRate = 2000;
/// After a whole piece.
constexpr Duration kLongestPause = milliseconds(500);
/// A timer is late by up to this much.
constexpr Duration kBurst = milliseconds(1);
/// After so many clean samples in a row, the windows are enough again.
constexpr int kCleanSamples = 12;

}  // namespace

void Pacer::charge(std::uint64_t bytes, Time now, double share) {
  const auto longest = std::chrono::duration_cast<Duration>(kLongestPause * share);
  const auto gap =
      std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(bytes) / rate_));
  free_at_ = std::min(std::max(free_at_, now - kBurst) + gap, now + longest);
}

void Pacer::on_outcomes(std::uint64_t arrived, std::uint64_t lost, Time now) {
  arrived_ += arrived;
  lost_ += lost;
  if (incomplete_ >= kTellingIncompletes) lost_ += std::exchange(incomplete_, 0);
  const Duration length = now - sample_began_;
  const std::uint64_t least = rate_ != 0 && length >= kLongestSample ? 1 : kFullSample;
  if (length < kShortestSample || arrived_ + lost_ < least) return;
  const double before = rate_;
  end_sample(length);
  if (rate_ != 0 && (before == 0 || rate_ < before)) slowed_at_ = now;
  sample_began_ = now;
  sent_bytes_ = arrived_ = lost_ = incomplete_ = 0;
  is_limiting_ = lost_resend_ = false;
}

void Pacer::end_sample(Duration length) {
  const double loss = static_cast<double>(lost_) / static_cast<double>(arrived_ + lost_);
  const double sent = static_cast<double>(sent_bytes_) / Seconds(length).count();
  severe_samples_ = loss >= 0.5 ? severe_samples_ + 1 : 0;
  clean_samples_ = loss <= kLowLoss ? clean_samples_ + 1 : 0;
  if (rate_ == 0) {
    // The losses of one overflow come to light over many samples, but their resends arrive.
    if (severe_samples_ >= kSevereSamples && lost_resend_)
      rate_ = std::max(sent * std::max(1 - loss, 0.125), kLeastRate);
  } else if (loss > kHighLoss) {
    rate_ = std::max(rate_ * std::max(1 - loss, 0.5), kLeastRate);
  } else if (clean_samples_ >= kCleanSamples && !is_limiting_) {
    rate_ = 0;
  } else if (clean_samples_ != 0 && is_limiting_) {
    rate_ *= clean_samples_ > 2 ? 2 : 1.5;
  }
}

}  // namespace landfall
