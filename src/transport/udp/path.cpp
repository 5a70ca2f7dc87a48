#include "transport/udp/path.hpp"

namespace landfall {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kFullProbePeriod = milliseconds(250);
/// A cut of 2 s leaves one second to hear the peer again, and four probes may all be lost.
constexpr Duration kHarmlessSilence = milliseconds(2000);
constexpr Duration kUrgentProbePeriod = milliseconds(50);
constexpr Duration kLeastAllowance = microseconds(300);
constexpr Duration kMostAllowance = milliseconds(100);
constexpr int kMostDoublings = 10;
/// A rank that leaves its socket unread for longer is computing, and not busy with its step.
constexpr Duration kAbsence = milliseconds(1);

}  // namespace

void Path::begin_waiting(Time now) {
  set_held(false);
  on_send(now);
  on_progress(now);
  on_life(now, now);
}

Time Path::echo_in(const Header& header, Time now) {
  if ((header.feedback.flags & Feedback::kHasEcho) == 0) return Time::min();
  return now - microseconds(stamp_of(now) - header.feedback.echo);
}

bool Path::on_feedback(const Header& header, const Arrival& arrival, bool may_be_away) {
  const Feedback& feedback = header.feedback;
  const Time now = arrival.read;
  const Time echo = echo_in(header, now);
  reorder_allowance_ = std::max(reorder_allowance_, feedback.reordering.get() * 3 / 2);
  reorder_allowance_ = std::min(reorder_allowance_, kMostAllowance);
  // A late copy of an answer says nothing about the path now.
  if (header.kind == Kind::ack && (header.flags & kFullProbe) != 0 &&
      echo > newest_full_echo_ + microseconds(1)) {
    newest_full_echo_ = echo;
    is_proven_ = true;
    on_life(echo, now);
  }
  if (echo <= newest_echo_ + microseconds(1)) return false;
  newest_echo_ = echo;
  reorder_allowance_ = std::max(reorder_allowance_ - reorder_allowance_ / 256, kLeastAllowance);
  // A pause of either end is no reason to probe lazily afterwards.
  const Duration sample =
      std::clamp<Duration>(now - echo - feedback.held.get(), {}, kFullProbePeriod);
  const Duration at_peer = feedback.waited.get() + feedback.held.get();
  const Duration in_network = std::max(arrival.queued - echo - at_peer, Duration{});
  const Duration unread = feedback.waited.get() + (now - arrival.queued);
  const Duration answer = may_be_away && unread > kAbsence ? std::min(in_network, sample) : sample;
  if (least_round_trip_ == Duration::max()) {
    round_trip_ = sample;
    answer_time_ = answer;
  }
  least_round_trip_ = std::min(least_round_trip_, sample);
  round_trip_ += (sample - round_trip_) / 8;
  spread_ += (std::chrono::abs(answer - answer_time_) - spread_) / 4;
  answer_time_ += (answer - answer_time_) / 8;
  if (feedback.waited.is_exact()) time_queue(header, in_network);
  return true;
}

std::uint32_t Path::way_out_in(const Header& header) {
  const Feedback& feedback = header.feedback;
  const auto at_peer = (feedback.waited.get() + feedback.held.get()) / microseconds(1);
  return header.stamp - static_cast<std::uint32_t>(at_peer) - feedback.echo;
}

void Path::time_queue(const Header& header, Duration in_network) {
  const std::uint32_t way_out = way_out_in(header);
  least_in_network_ = std::min(least_in_network_, in_network);
  in_network_ += (in_network - in_network_) / 8;
  // The clocks drift apart, but the way out cannot have grown by more than the round trip has.
  queueing_ =
      std::clamp<Duration>(microseconds(static_cast<std::int32_t>(way_out - least_way_out_)), {},
                           in_network - least_in_network_);
  least_way_out_ = way_out - static_cast<std::uint32_t>(queueing_ / microseconds(1));
}

void Path::on_progress(Time now) {
  last_progress_ = now;
  unanswered_ = 0;
}

void Path::on_life(Time sent, Time now) {
  silence_.look(now);
  silence_.shorten_to(now - sent);
  is_refused_ = false;
  // If very late answers put off the next probes, the silence would last two round trips.
  if (now - sent < kHarmlessSilence) probe_calmly(now);
}

Time Path::small_probe_at() const {
  if (is_held_) return kNever;
  if (suspect_sent_ != kNever) {
    // The first moment at which a probe's stamp can prove the loss.
    const Time proof = suspect_sent_ + reorder_allowance_ + microseconds(5);
    if (last_sent_ < proof) return proof;
  }
  Duration wait = answer_time_ + 2 * spread_ + least_wait_;
  // At the end of a transfer the queues that stretched the round trip are draining.
  if (!backlogged_ && least_round_trip_ < wait)
    wait = std::min(wait, 2 * least_round_trip_ + least_wait_);
  return std::max(last_sent_, last_progress_) + wait * (1 << unanswered_);
}

void Path::on_refused(Time now) {
  is_refused_ = true;
  silence_.shorten_to({});
  probe_calmly(now);
}

void Path::probe_calmly(Time now) { full_probe_at_ = now + kFullProbePeriod; }

void Path::probe_urgently(Time now) { full_probe_at_ = now + kUrgentProbePeriod; }

void Path::scatter_full_probe(Time now, double chance) {
  full_probe_at_ -= std::chrono::duration_cast<Duration>((full_probe_at_ - now) * chance / 2);
}

Path::Probe Path::take_probe(Time now) {
  if (now < deadline()) return Probe::none;
  if (is_held_ && is_proven_) {
    on_life(now, now);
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
