#include "transport/udp/inbox.hpp"

#include <algorithm>
#include <utility>

namespace landfall {

Inbox::Arrival Inbox::classify(std::uint64_t number) const {
  if (number < next_) return Arrival::duplicate;
  if (number - next_ >= kReach) return Arrival::beyond_reach;
  return has(number) ? Arrival::duplicate : Arrival::fresh;
}

bool Inbox::accept(const Header& header) {
  lateness_ = std::max(lateness_, see_stamp(header.stamp));
  const bool overtaken = header.number < end_;
  end_ = std::max(end_, header.number + 1);
  seen_[header.number / 64 % kWords] |= std::uint64_t{1} << header.number % 64;
  for (; has(next_); ++next_) seen_[next_ / 64 % kWords] &= ~(std::uint64_t{1} << next_ % 64);
  return overtaken;
}

void Inbox::notice(const Header& header) {
  see_stamp(header.stamp);
  if ((header.flags & kFullProbe) == 0 || header.number <= newest_probe_) return;
  newest_probe_ = header.number;
  owes_full_answer_ = true;
}

/// Returns how long before the newest datagram this one was sent.
std::uint32_t Inbox::see_stamp(std::uint32_t stamp) {
  constexpr std::uint32_t kPlausible = 1'000'000;  // Anything older may as well have wrapped.
  const std::uint32_t lateness = newest_stamp_ - stamp;
  if (has_stamp_ && lateness < kPlausible) return lateness;
  has_stamp_ = true;
  newest_stamp_ = stamp;
  return 0;
}

Bytes Inbox::describe(Header& ack, std::array<std::uint64_t, kWords>& words) {
  ack.kind = Kind::ack;
  ack.flags = std::exchange(owes_full_answer_, false) ? kFullProbe : 0;
  ack.number = next_;
  ack.stamp = newest_stamp_;
  ack.source = std::exchange(lateness_, 0);
  const std::size_t count = has_gap() ? divide_up(end_, 64) - next_ / 64 : 0;
  for (std::size_t i = 0; i < count; ++i) words[i] = seen_[(next_ / 64 + i) % kWords];
  return std::as_bytes(std::span(words).first(count));
}

}  // namespace landfall
