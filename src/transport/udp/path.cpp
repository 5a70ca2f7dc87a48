#include "transport/udp/path.hpp"

namespace landfall {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kFullProbePeriod = milliseconds(250);
/// A cut of 2 s leaves one second to hear the peer again, and four probes may all be lost.
constexpr Duration kHarmlessSilence = milliseconds(2000);
constexpr Duration kUrgentProbePeriod = milliseconds(50);
/// When its turn comes, a channel still has time for more than twenty probes.
constexpr Duration kMostUnasked = milliseconds(1250);
constexpr Duration kLeastAllowance = microseconds(300);
constexpr Duration kMostAllowance = milliseconds(100);
constexpr int kMostDoublings = 10;

}  // namespace

void Path::begin_waiting(Time now) {
  set_held(false);
  on_send(now);
  on_progress(now);
  on_life(now);
}

Time Path::on_ack(const Header& ack, Time now) {
  const Time echo = now - microseconds(stamp_of(now) - ack.stamp);
  if (echo > newest_echo_ + microseconds(1)) {
    newest_echo_ = echo;
    // A pause of either end is no reason to probe lazily afterwards.
    const Duration sample = std::min(now - echo, kFullProbePeriod);
    if (least_round_trip_ == Duration::max()) round_trip_ = sample;
    least_round_trip_ = std::min(least_round_trip_, sample);
    queueing_ = sample - least_round_trip_;
    spread_ += (std::chrono::abs(sample - round_trip_) - spread_) / 4;
    round_trip_ += (sample - round_trip_) / 8;
  }
  const Duration seen = std::max<Duration>(microseconds(ack.source) * 3 / 2,
                                           reorder_allowance_ - reorder_allowance_ / 256);
  reorder_allowance_ = std::clamp(seen, kLeastAllowance, kMostAllowance);
  // A late copy of an answer says nothing about the path now.
  if ((ack.flags & kFullProbe) != 0 && echo > newest_full_echo_ + microseconds(1)) {
    newest_full_echo_ = echo;
    is_proven_ = true;
    on_life(now);
  }
  return echo;
}

void Path::on_progress(Time now) {
  last_progress_ = now;
  unanswered_ = 0;
}

void Path::on_life(Time now) {
  silence_.heard(now);
  is_refused_ = false;
  full_probe_at_ = now + kFullProbePeriod;
}

Time Path::small_probe_at() const {
  if (is_held_) return kNever;
  if (suspect_sent_ != kNever) {
    // The first moment at which a probe's stamp can prove the loss.
    const Time proof = suspect_sent_ + reorder_allowance_ + microseconds(5);
    if (last_sent_ < proof) return proof;
  }
  Duration wait = std::max(round_trip_ + 2 * spread_, least_wait_);
  // At the end of a transfer the queues that stretched the round trip are draining.
  if (!backlogged_ && least_round_trip_ < wait)
    wait = std::min(wait, 2 * least_round_trip_ + least_wait_);
  return std::max(last_sent_, last_progress_) + wait * (1 << unanswered_);
}

void Path::on_refused(Time now) {
  is_refused_ = true;
  silence_.shorten_to(kMostUnasked);
  full_probe_at_ = now + kFullProbePeriod;
}

Path::Probe Path::take_probe(Time now) {
  if (now < deadline()) return Probe::none;
  if (is_held_ && is_proven_) {
    on_life(now);
    return Probe::none;
  }
  last_sent_ = now;
  if (now < full_probe_at_) {
    unanswered_ = std::min(unanswered_ + 1, kMostDoublings);
    return Probe::small;
  }
  is_refused_ = false;
  const bool is_calm = silence_.look(now) < kHarmlessSilence;
  full_probe_at_ = now + (is_calm ? kFullProbePeriod : kUrgentProbePeriod);
  return Probe::full;
}

}  // namespace landfall
