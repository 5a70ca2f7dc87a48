#pragma once

#include <optional>
#include <vector>

#include "failure/overload.hpp"

namespace landfall {

/// One datagram of what an engine tells its heartbeat contacts each beat.
///
/// It carries a part of a table of 16-bit entries: the age of the sender's proof of each node, and
/// then the parts of Leavers, up to the last that has a bit.
struct Heartbeat {
  using Entry = std::uint16_t;

  struct Head {
    JobClock::Reading sent;
    Time sign_of_life;  ///< See Vitals.
    Overload::News overload;
    std::uint16_t first = 0;      ///< Where in the table this part begins.
    std::uint8_t is_hearing = 0;  ///< 1 if the sender hears some other node.
    std::uint8_t is_unheard = 0;  ///< 1 if it lacks its echo, and so needs an answer at once.
    std::uint8_t marks = 0;       ///< Of `sign_of_life`.
    std::uint8_t has_halted = 0;
    std::uint8_t hears_late = 0;  ///< See Overload::hears_late.
    std::uint8_t greets = 0;      ///< See Circle.
    // The job's latest Vitals::Pause that was not harmless.
    Time paused_since{};
    Time paused_until{};
    std::int32_t paused_rank = 0;
    /// For so many kAgeUnit, some vote is still taken to be overdue.
    std::uint16_t overdue_vote = 0;
    std::uint16_t missed_contact = 0;  ///< 1 + one that it hears of only through others, or 0.
  };
  static_assert(std::has_unique_object_representations_v<Head>);

  static constexpr Duration kAgeUnit = std::chrono::milliseconds(5);
  // A proof's marks, which an entry has above the age.
  static constexpr std::uint8_t kBehind = 1;     ///< See Overload::is_behind.
  static constexpr std::uint8_t kUndecided = 2;  ///< The node may be missing a vote.
  static constexpr int kAgeBits = 14;
  static constexpr Entry kUnknownAge = (1 << kAgeBits) - 1;

  /// Rounds up, so that passing a date on never makes it newer.
  static Entry age_entry(Duration age) {
    return static_cast<Entry>(
        std::clamp<std::int64_t>((age + kAgeUnit - Duration(1)) / kAgeUnit, 0, kUnknownAge));
  }
  /// The beginning of time, if it is unknown.
  Time date_of(Entry entry) const {
    const int age = entry & kUnknownAge;
    return age == kUnknownAge ? Time{} : head.sent.job - age * kAgeUnit;
  }

  /// Cuts `table` into datagrams of at most `most_bytes`.
  static std::vector<std::vector<std::byte>> write(Head head, std::span<const Entry> table,
                                                   std::size_t most_bytes) {
    std::vector<std::vector<std::byte>> parts;
    while (head.first < table.size()) {
      const std::size_t count =
          std::min((most_bytes - sizeof head) / sizeof(Entry), table.size() - head.first);
      append(parts.emplace_back(), bytes_of(head));
      append(parts.back(), std::as_bytes(table.subspan(head.first, count)));
      head.first += static_cast<std::uint16_t>(count);
    }
    return parts;
  }

  /// Empty if it is malformed.
  static std::optional<Heartbeat> read(Bytes payload) {
    const std::optional<Head> head = take<Head>(payload);
    if (!head || payload.size() % sizeof(Entry) != 0) return std::nullopt;
    const Overload::News& news = head->overload;
    for (const Time time :
         {head->sent.job, head->sent.wall, head->sent.counting_since, head->sign_of_life,
          head->paused_since, head->paused_until, news.late_since, news.late_until,
          news.queued_until, news.overloaded_until, news.congested_until, news.distant_until,
          news.long_until, news.working_until}) {
      if (time < Time{} || time > Time(std::chrono::years(20))) return std::nullopt;
    }
    return Heartbeat{*head, payload};
  }

  Head head;
  Bytes entries;
};

}  // namespace landfall
