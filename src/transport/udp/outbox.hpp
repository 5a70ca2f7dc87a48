#pragma once

#include <utility>

#include "base/queue.hpp"
#include "transport/udp/inbox.hpp"
#include "transport/udp/pacer.hpp"
#include "transport/udp/path.hpp"

namespace landfall {

/// The sending half of a channel: remembers each Item until it has taken effect at the peer.
template <class Item>
class Outbox {
 public:
  /// With a `pacer`, resends wait for it.
  Outbox(std::uint64_t first_number, Duration least_wait, Pacer* pacer = nullptr)
      : first_(first_number), path_(least_wait), pacer_(pacer) {}

  bool empty() const { return entries_.empty(); }
  std::size_t room() const { return kReach - entries_.size(); }
  bool has_losses() const { return !lost_.empty(); }
  Path& path() { return path_; }
  const Path& path() const { return path_; }

  /// Returns the item's number.
  std::uint64_t add(Item item, bool ordered, Time now) {
    entries_.push({std::move(item), now, ordered});
    ++travelling_;
    path_.on_send(now);
    path_.set_held(false);
    return first_ + entries_.size() - 1;
  }

  /// Calls done(item) for each item that has now taken effect. False if the peer acknowledges
  /// what was never sent.
  template <class Done>
  bool acknowledge(const Datagram& ack, Time now, Done done) {
    const std::uint64_t next = ack.header.number;
    if (next > first_ + entries_.size() || ack.payload.size() % 8 != 0) return false;
    const Time echo = path_.on_ack(ack.header, now);
    const std::size_t known_lost = lost_.size();
    arrivals_ = 0;
    if (next > first_) {
      path_.on_progress(now);
      path_.on_life(now);
    }
    for (; first_ < next; ++first_) {
      const Entry entry = entries_.pop();
      if (!entry.arrived) on_arrival(entry);
      if (!entry.arrived || entry.ordered) done(entry.item);
    }
    read_bits(next / 64 * 64, ack.payload, now, done);
    if (arrivals_ != 0) futile_ = {};
    if (find_losses(echo) && pacer_ != nullptr) pacer_->on_lost_resend();
    if (pacer_ != nullptr) pacer_->on_outcomes(arrivals_, lost_.size() - known_lost, now);
    path_.set_held(travelling_ == 0 && !lost_.empty());
    return true;
  }

  /// Calls send(number, item) for each lost item. It keeps its number, so it lands only once.
  template <class Send>
  void resend(Time now, Send send) {
    while (!lost_.empty()) {
      const bool is_missing = lost_.front() >= first_ && !entries_[lost_.front() - first_].arrived;
      if (is_missing && pacer_ != nullptr && !pacer_->admits(now)) return;
      const std::uint64_t number = lost_.pop();
      path_.set_held(false);
      if (!is_missing) continue;
      Entry& entry = entries_[number - first_];
      ++travelling_;
      entry.sent = now;
      entry.resent = true;
      path_.on_send(now);
      send(number, entry.item);
    }
  }

  /// Since anything arrived: how many rounds of resends, and how many items in all, have been lost.
  struct Futility {
    int rounds = 0;
    int items = 0;
  };

  /// Once, if that is too much for chance, or the pacer leaves no time to find out.
  std::optional<Futility> take_futility() {
    const bool is_paced = pacer_ != nullptr && pacer_->rate() != 0;
    if (is_paced ? futile_.items == 0 : futile_.rounds < (futile_.items >= 8 ? 2 : 5))
      return std::nullopt;
    return std::exchange(futile_, {});
  }

 private:
  struct Entry {
    Item item;
    Time sent;  ///< kNever while it waits in lost_.
    bool ordered = false;
    bool arrived = false;
    bool resent = false;
  };

  void on_arrival(const Entry& entry) {
    ++arrivals_;
    if (entry.sent != kNever) --travelling_;
  }

  template <class Done>
  void read_bits(std::uint64_t base, Bytes bits, Time now, Done done) {
    for (; const auto word = take<std::uint64_t>(bits); base += 64) {
      for (std::uint64_t rest = *word; rest != 0; rest &= rest - 1) {
        const std::uint64_t number = base + std::countr_zero(rest);
        if (number - first_ >= entries_.size() || entries_[number - first_].arrived) continue;
        Entry& entry = entries_[number - first_];
        entry.arrived = true;
        on_arrival(entry);
        highest_arrived_ = std::max(highest_arrived_, number);
        path_.on_progress(now);
        // The peer holds an ordered item until the gap below it closes.
        if (!entry.ordered) done(entry.item);
      }
    }
  }

  /// True if a resend was among them.
  bool find_losses(Time echo) {
    Time suspect = kNever;
    bool is_again = false;
    for (std::size_t i = 0; i < entries_.size(); ++i) {
      Entry& entry = entries_[i];
      if (entry.arrived || entry.sent == kNever) continue;
      if (entry.sent + path_.reorder_allowance() < echo) {
        entry.sent = kNever;
        lost_.push(first_ + i);
        --travelling_;
        ++futile_.items;
        is_again |= entry.resent;
      } else if (first_ + i < highest_arrived_ && !entry.resent) {
        suspect = std::min(suspect, entry.sent);
      } else if (!entry.resent) {
        break;  // All later ones were sent later still.
      }
    }
    path_.suspect(suspect);
    if (is_again) ++futile_.rounds;
    return is_again;
  }

  Queue<Entry> entries_;
  std::uint64_t first_;
  std::uint64_t highest_arrived_ = 0;
  Queue<std::uint64_t> lost_;
  std::size_t travelling_ = 0;  ///< Neither arrived nor known to be lost.
  std::size_t arrivals_ = 0;    ///< That the current acknowledgment shows.
  Futility futile_;
  Path path_;
  Pacer* pacer_;
};

}  // namespace landfall
