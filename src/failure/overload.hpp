#pragma once

#include <map>

#include "failure/vitals.hpp"

namespace landfall {

/// Tells slowness from silence, by two kinds of evidence from anywhere in the job:
///
/// - Datagrams that keep arriving late, but in order, have been in a queue. Heartbeats wait there
///   too, so its delay is not silence.
/// - While there is such a queue, or a short one overflows, or a rank or lane is far behind in
///   reading its socket, a probe or its answer may wait or be dropped. The job is then overloaded,
///   and a link is taken for dead only after a longer test. A path that has always been long is no
///   overload. A backlog of the job's own data on a fabric is one, though it delays no heartbeat.
class Overload {
 public:
  /// What heartbeats spread. It is all dates, so none outlives its cause. They are on the job's
  /// clock unless they say otherwise.
  struct News {
    // The last stretch in which datagrams kept coming late. What one slow sender sends is spread
    // over many nodes, so no single one need see that.
    Time late_since;
    Time late_until;
    Time queued_until;  ///< When the longest queue would be empty, if nothing joined it.
    /// On the wall clock: the job's clock of a node that was paused lags until a heartbeat has
    /// passed the queue, so its word would have expired on arrival.
    Time overloaded_until;
    Time congested_until;  ///< The same, but only by a queue.
    Time distant_until;    ///< Heartbeats keep taking long, if only by distance.
    Time long_until;  ///< They are late at several nodes, so news may be late on each of its hops.
    Time working_until;  ///< Some rank is not stuck.
  };

  Overload(const Node& node, const JobClock& clock);

  void merge(const News& other);
  /// A heartbeat from `node` that was sent at `sent`, on the job's wall clock, took `delay`. True
  /// if those of that node keep taking long.
  bool on_heartbeat(int node, Time sent, Duration delay, bool sender_hears_late);
  /// Call every beat. True if something has just come to this node through a long queue.
  bool look(const Vitals& vitals);

  const News& news() const { return news_; }
  /// The delay of the job's longest queue.
  Duration queue() const { return queue_in(news_, clock_.now()); }
  /// The same, for a node that had `news` at `now`.
  Duration queue_in(const News& news, Time now) const;
  /// The same, or zero if it is so short that a few strays may have made it up.
  Duration long_queue() const;
  /// Anywhere in the job, just now.
  bool has_late_arrivals() const;
  /// How much longer the queue may be than it has yet had time to show.
  Duration unproven_queue() const;
  bool is_overloaded() const { return wall() < news_.overloaded_until; }
  bool is_congested() const { return wall() < news_.congested_until; }
  bool is_distant() const { return clock_.now() < news_.distant_until; }
  bool is_long() const { return clock_.now() < news_.long_until; }
  /// Whether the heartbeats of several contacts keep coming late.
  bool hears_late() const;
  bool is_at_standstill() const { return clock_.now() > news_.working_until + queue(); }
  /// Whether a rank or lane of this node is far behind in reading its socket.
  bool is_behind() const { return wall() < behind_until_; }

 private:
  /// A socket, as of the last look.
  struct Reader {
    std::uint64_t reads = 0;
    std::uint64_t drains = 0;
    std::uint64_t late = 0;
    std::uint64_t late_ms = 0;
    std::uint64_t queued = 0;
    std::uint64_t backlogged = 0;
    std::uint64_t overruns = 0;
    Time read_at;
    Time drained_at;
    bool was_behind = false;
  };

  /// The way from a heartbeat contact.
  struct Way {
    Time newest_sent;
    Time last_arrival;
    Time slow_since;
    Time late_until;
  };

  Time wall() const { return clock_.reading().wall; }
  static bool has_queued(Reader& reader, const Counts& counts);
  bool is_behind(Reader& reader, const Counts& counts, Time ran_at, Duration stuck) const;
  static Duration take_delay(Reader& reader, const Counts& counts);
  void on_overrun();
  void on_late(Duration delay);

  const Node& node_;
  const JobClock& clock_;
  std::vector<Reader> readers_;
  Reader control_;
  std::map<int, Way> ways_;
  Time behind_until_;  ///< On the wall clock.
  Time overrun_since_;
  Time overrun_until_;
  Time last_run_;  ///< The end of the last stretch of late datagrams that was more than one burst.
  News news_;
};

}  // namespace landfall
