#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "shm/rails.hpp"

namespace landfall {

/// An estimate that several sockets update. A race may lose one update, which does no harm.
template <class Value>
class Relaxed {
 public:
  Value get() const { return value_.load(std::memory_order_relaxed); }
  void set(Value value) { value_.store(value, std::memory_order_relaxed); }
  void add(Value amount) { set(get() + amount); }

 private:
  std::atomic<Value> value_;
};

enum class LinkState {
  up,
  slow,  ///< It answers, but is so far behind the other cards that it gets no data.
  down,  ///< It was silent while another card answered, or the kernel refuses to send on it.
};

/// The health of the way to one other node on one rail, as this node's senders see it. Transports
/// write it, and anybody may read it. All zeroes is a healthy link.
class alignas(kCacheLine) Link {
 public:
  /// A link with a smaller share would gain a step less than one late train costs.
  static constexpr float kLeastShare = 1.0F / 32;

  LinkState state() const {
    if (is_down_.get()) return LinkState::down;
    return share() < kLeastShare ? LinkState::slow : LinkState::up;
  }
  /// How much longer than the fastest its datagrams have lately taken.
  Duration delay() const { return delay_.get(); }
  /// Its measured speed, where the best link to that node has 1.
  float share() const { return 1 - handicap_.get(); }
  /// When a datagram left that showed it to be down, or up again.
  Time changed_at() const { return changed_at_.get(); }
  /// The errno with which the kernel has refused a datagram after `since`, or 0.
  int refusal(Time since) const { return refused_at_.get() > since ? refusal_.get() : 0; }

  void set_share(float share) { handicap_.set(1 - share); }
  void on_delay(Duration sample) { delay_.add((sample - delay()) / 8); }
  void on_refusal(int error, Time now) {
    refusal_.set(error);
    refused_at_.set(now);
  }
  /// A datagram that left at `sent` did not get through. True if that is news.
  bool on_failure(Time sent) {
    if (is_down_.get() || sent < changed_at()) return false;
    is_down_.set(true);
    changed_at_.set(sent);
    return true;
  }
  /// One that left at `sent` did.
  void on_success(Time sent) {
    if (!is_down_.get() || sent < changed_at()) return;
    is_down_.set(false);
    changed_at_.set(sent);
  }

  /// A datagram has come from the other end.
  void on_heard(Time now) {
    if (now - heard_at_.get() < kConfirmPeriod) return;
    heard_at_.set(now);
    is_unconfirmed_.set(true);
  }
  /// Whether to tell the kernel that its neighbour is alive, so that it needs no ARP for that.
  bool take_confirmation() {
    if (!is_unconfirmed_.get() || is_down_.get()) return false;
    is_unconfirmed_.set(false);
    return true;
  }

 private:
  static constexpr Duration kConfirmPeriod = std::chrono::milliseconds(250);

  Relaxed<bool> is_down_;
  Relaxed<bool> is_unconfirmed_;
  Relaxed<float> handicap_;
  Relaxed<int> refusal_;
  Relaxed<Time> changed_at_;
  Relaxed<Time> refused_at_;
  Relaxed<Time> heard_at_;
  /// Apart from the rest, which each send reads and hardly any changes.
  alignas(kCacheLine) Relaxed<Duration> delay_;
};

/// All the links to one other node.
struct Links {
  /// That of the best of the job's `count` rails.
  LinkState state(int count) const { return best(count).state(); }
  Duration delay(int count) const { return best(count).delay(); }

  std::array<Link, kMaxRails> rails;

 private:
  const Link& best(int count) const {
    return *std::ranges::min_element(std::span(rails).first(count), {}, [](const Link& link) {
      return std::pair(link.state(), link.delay());
    });
  }
};

/// The least time that a datagram has taken from one node to another, whose clocks differ.
class ShortestWay {
 public:
  /// How much longer one has taken. `way` is its arrival less its stamp, in microseconds.
  Duration excess(std::uint32_t way, Time now) {
    const Time seen_at = seen_at_.get();
    const Duration longer =
        std::chrono::microseconds(static_cast<std::int32_t>(way - least_.get())) -
        (now - seen_at) / kClockDrift;
    if (seen_at != Time{} && longer >= Duration{}) return longer;
    least_.set(way);
    seen_at_.set(now);
    return {};
  }

 private:
  /// Two clocks drift apart by less than one part in this.
  static constexpr int kClockDrift = 5000;

  Relaxed<std::uint32_t> least_;
  Relaxed<Time> seen_at_;
};

/// What a node's UDP sockets collect together about their links with one other node.
struct alignas(kCacheLine) LinkEvidence {
  /// See RailBalancer.
  struct Outward {
    Relaxed<std::uint32_t> sent;  ///< Datagrams since `losses_since`.
    Relaxed<std::uint32_t> lost;
    /// Rounds in a row that have lost a piece, with none as large delivered in between.
    Relaxed<int> strikes;
    Relaxed<std::uint32_t> struck_bytes;
    Relaxed<Time> struck_at;
    Relaxed<Time> trial_at;  ///< When a link that gets no data is next tried.
    Relaxed<Duration> trial_gap;
    Relaxed<int> trial_length;  ///< In trains of padding, or 0 if none is under way.
    Relaxed<int> trial_left;
  };

  /// See SpeedMeter.
  struct Inward {
    Relaxed<float> bytes;        ///< Older ones count for less,
    Relaxed<float> busy;         ///< and so do the nanoseconds that they took,
    Relaxed<float> queued;       ///< and the part of those in which they stood in a queue.
    Relaxed<float> delays;       ///< The sum of each byte's.
    Relaxed<float> worst_delay;  ///< Since the last report.
    Relaxed<Duration> unreported;
    Relaxed<Time> idle_from;  ///< The last time in which nothing was on its way.
    Relaxed<Time> idle_until;
    Relaxed<Time> busy_until;
  };

  ShortestWay way_out;
  Relaxed<Time> losses_since;
  std::array<Outward, kMaxRails> outward;
  alignas(kCacheLine) ShortestWay way_in;
  Relaxed<Time> reported_at;
  std::array<Inward, kMaxRails> inward;
};

}  // namespace landfall
