#include "transport/udp/inbox.hpp"

#include <algorithm>
#include <utility>

namespace landfall {

Inbox::Novelty Inbox::classify(std::uint64_t number) const {
  if (number < next_) return Novelty::duplicate;
  if (number - next_ >= kReach) return Novelty::beyond_reach;
  return has(number) ? Novelty::duplicate : Novelty::fresh;
}

bool Inbox::accept(const Header& header, const Arrival& arrival) {
  lateness_ = std::max(lateness_, see_stamp(header.stamp, arrival));
  const bool overtaken = header.number < end_;
  end_ = std::max(end_, header.number + 1);
  word_of(header.number) |= std::uint64_t{1} << header.number % 64;
  for (; has(next_); ++next_) word_of(next_) &= ~(std::uint64_t{1} << next_ % 64);
  return overtaken;
}

void Inbox::notice(const Header& header, const Arrival& arrival) {
  see_stamp(header.stamp, arrival);
  if ((header.flags & kFullProbe) == 0 || header.number <= newest_probe_) return;
  newest_probe_ = header.number;
  owes_full_answer_ = true;
}

/// Returns how long before the newest datagram this one was sent.
std::uint32_t Inbox::see_stamp(std::uint32_t stamp, const Arrival& arrival) {
  constexpr std::uint32_t kPlausible = 1'000'000;  // Anything older may as well have wrapped.
  const std::uint32_t lateness = newest_stamp_ - stamp;
  if (newest_arrival_ && lateness < kPlausible) return lateness;
  newest_stamp_ = stamp;
  newest_arrival_ = arrival;
  return 0;
}

Feedback Inbox::report(Time now) {
  Feedback feedback{.next = next_};
  if (has_gap()) feedback.flags |= Feedback::kHasGap;
  if (!newest_arrival_) return feedback;
  feedback.echo = newest_stamp_;
  feedback.waited = ShortTime(newest_arrival_->read - newest_arrival_->queued);
  feedback.held = ShortTime(now - newest_arrival_->read);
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
