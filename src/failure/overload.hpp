#pragma once

#include "failure/vitals.hpp"

namespace landfall {

/// Tells slowness from silence, by two kinds of evidence from anywhere in the job:
///
/// - Datagrams that keep arriving late, but in order, have been in a queue. Heartbeats wait there
///   too, so its delay is not silence.
/// - While there is such a queue, or a rank or lane is far behind in reading its socket, a probe or
///   its answer may wait or be dropped. The job is then overloaded, and no link is taken for dead.
class Overload {
 public:
  /// What heartbeats spread. It is all dates on the job's clock, so none outlives its cause.
  struct News {
    // The last stretch in which datagrams kept coming late. What one slow sender sends is spread
    // over many nodes, so no single one need see that.
    Time late_since;
    Time late_until;
    Time queued_until;  ///< When the longest queue would be empty, if nothing joined it.
    Time overloaded_until;
  };

  Overload(const Node& node, const JobClock& clock);

  void merge(const News& other);
  /// Call every beat. True if something has just come to this node through a long queue.
  bool look(const Vitals& vitals);

  const News& news() const { return news_; }
  /// The delay of the job's longest queue.
  Duration queue() const;
  /// The same, or zero if it is so short that a few strays may have made it up.
  Duration long_queue() const;
  /// How much longer the queue may be than it has yet had time to show.
  Duration unproven_queue() const;
  bool is_overloaded() const { return clock_.now() < news_.overloaded_until; }

 private:
  /// A socket, as of the last look.
  struct Reader {
    std::uint64_t reads = 0;
    std::uint64_t drains = 0;
    std::uint64_t late = 0;
    std::uint64_t late_ms = 0;
    Time read_at;
    Time drained_at;
    bool was_behind = false;
  };

  bool is_behind(Reader& reader, const Counts& counts, Time ran_at, Duration stuck) const;
  static Duration take_delay(Reader& reader, const Counts& counts);
  void on_late(Duration delay);

  const Node& node_;
  const JobClock& clock_;
  std::vector<Reader> readers_;
  Reader control_;
  News news_;
};

}  // namespace landfall
