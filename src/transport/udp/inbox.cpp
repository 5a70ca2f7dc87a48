#include "transport/udp/inbox.hpp"

#include <algorithm>
#include <utility>

namespace landfall {
namespace {

/// In microseconds. A stamp that is older by more may as well have wrapped.
constexpr std::uint32_t kPlausibleLateness = 1'000'000;

}  // namespace

Inbox::Novelty Inbox::classify(std::uint64_t number) const {
  if (number < next_) return Novelty::duplicate;
  if (number - next_ >= kReach) return Novelty::beyond_reach;
  return has(number) ? Novelty::duplicate : Novelty::fresh;
}

bool Inbox::accept(const Header& header, const Arrival& arrival) {
  lateness_ = std::max(lateness_, see(header, arrival));
  const bool overtaken = header.number < end_;
  end_ = std::max(end_, header.number + 1);
  word_of(header.number) |= std::uint64_t{1} << header.number % 64;
  for (; has(next_); ++next_) word_of(next_) &= ~(std::uint64_t{1} << next_ % 64);
  return overtaken;
}

void Inbox::notice(const Header& header, const Arrival& arrival) {
  see(header, arrival);
  if ((header.flags & kFullProbe) == 0 || header.number <= newest_probe_) return;
  newest_probe_ = header.number;
  owes_full_answer_ = true;
}

/// Returns how long before the newest datagram this one was sent, if both took one route.
std::uint32_t Inbox::see(const Header& header, const Arrival& arrival) {
  const Route route = header.feedback.route();
  const auto sighting = [&] {
    return Sighting{arrival, header.stamp, route, header.kind == Kind::probe};
  };
  if (newest_ && newest_->route != route) return see_other_route(sighting()), 0;
  if (newest_ && newest_->stamp - header.stamp < kPlausibleLateness)
    return newest_->stamp - header.stamp;
  newest_ = sighting();
  return 0;
}

void Inbox::see_other_route(Sighting sighting) {
  const auto is_older_than = [&](const Sighting& other) {
    return static_cast<std::int32_t>(sighting.stamp - other.stamp) < 0;
  };
  if (const auto known = std::ranges::find(unechoed_, sighting.route, &Sighting::route);
      known != unechoed_.end()) {
    if (known->stamp - sighting.stamp < kPlausibleLateness) return;
    unechoed_.erase(known);
  }
  const bool is_stale = sighting.arrival.read - newest_->arrival.read > std::chrono::seconds(1);
  if (is_stale || !is_older_than(*newest_)) std::swap(sighting, *newest_);
  if (!sighting.is_echoed) unechoed_.push_back(sighting);
}

/// The newest has every other turn, since only that times the round trip.
Inbox::Sighting Inbox::take_echo() {
  echoed_newest_last_ = unechoed_.empty() || (!newest_->is_echoed && !echoed_newest_last_);
  if (echoed_newest_last_) {
    newest_->is_echoed = true;
    return *newest_;
  }
  const Sighting other = unechoed_.front();
  unechoed_.erase(unechoed_.begin());
  return other;
}

bool Inbox::owes_echo() const {
  return (newest_ && newest_->is_asked && !newest_->is_echoed) ||
         std::ranges::any_of(unechoed_, &Sighting::is_asked);
}

Feedback Inbox::report(Time now) {
  Feedback feedback{.next = next_};
  if (has_gap()) feedback.flags |= Feedback::kHasGap;
  if (!newest_) return feedback;
  const Sighting echoed = take_echo();
  feedback.echo = echoed.stamp;
  feedback.set_echo_route(echoed.route);
  feedback.waited = ShortTime(echoed.arrival.read - echoed.arrival.queued);
  feedback.held = ShortTime(now - echoed.arrival.read);
  feedback.reordering = ShortTime(std::chrono::microseconds(std::exchange(lateness_, 0)));
  if (feedback.held.is_exact()) feedback.flags |= Feedback::kHasEcho;
  return feedback;
}

Bytes Inbox::describe(Header& header, Bits& words) {
  header.kind = Kind::ack;
  header.flags = std::exchange(owes_full_answer_, false) ? kFullProbe : 0;
  const std::size_t count = has_gap() ? divide_up(end_, 64) - next_ / 64 : 0;
  for (std::size_t i = 0; i < count; ++i) words[i] = word_of(next_ + 64 * i);
  return std::as_bytes(std::span(words).first(count));
}

}  // namespace landfall
