#pragma once

#include "base/silence.hpp"
#include "failure/gossip.hpp"
#include "failure/overload.hpp"
#include "transport/udp/egress.hpp"

namespace landfall {

/// Watches the node's ranks, lanes and channels, and through heartbeats every other node. It names
/// the first that fails, and shows the ranks how long the stalest has gone unheard.
class FailureDetector {
 public:
  FailureDetector(const Node& node, Egress& egress, Time now);

  /// False if it is malformed.
  bool on_heartbeat(const Datagram& heartbeat, Time now);
  /// Every engine has been heard from, so the start-up allowance is over.
  void on_joined(Time now);

  /// What ranks have announced. Cheap enough for every pass.
  std::optional<Cause> announced_failure() const;
  /// Sends heartbeats, and looks for silence. Call every kBeatPeriod until the alarm.
  std::optional<Cause> beat(Time now);
  /// Shows the ranks that the engine is alive. Call every kBeatPeriod, after the alarm too.
  void show_beat(Time now, std::optional<Time> left_at);
  bool has_lost(int node) const { return uptime_.since(gossip_.heard(node)) >= limits_.hearsay; }
  /// Whether the ranks are about to give up on a verdict.
  bool is_overdue() const { return is_overdue_; }

 private:
  /// A rank or a lane.
  struct Part {
    Time alive_at;
    Time heard;  ///< By the rest of the job.
  };

  /// A time in which nothing of this node was heard.
  struct Outage {
    Time begin;
    Time end;

    Time backdate(Time time) const { return time > begin && time <= end ? begin : time; }
  };

  struct Neighbour {
    int node;
    Time heard;
    Time heard_us;      ///< As far as it has told us.
    Time back_at = {};  ///< After the last gap in its heartbeats.
    bool misses_us = false;
    std::uint64_t newest_heartbeat = 0;
  };

  void notice_outages(Time now);
  const Neighbour* deafest() const;
  Time heard(const Neighbour& neighbour) const;
  void look_at(Part& part, Time alive_at, Outage& of_its_kind, const Outage& of_other_kind);
  Time backdate(Time heard, const Outage& of_other_kind) const;
  Time look_at_own_node(Time now);
  std::vector<Unanswered> waits() const;
  std::optional<Cause> find_local_silence() const;
  bool is_out_of_touch(Time now);
  std::optional<Cause> find_remote_silence() const;
  void notice_isolation(Time now);
  void send_heartbeats();
  void send_to_neighbours(Header header, Bytes payload);
  Cause blame_rank(Code code, int local, std::string_view deed) const;
  Cause blame_node(int node, std::string_view deed) const;
  Duration node_limit() const { return joined_ ? node_.job.silence : node_.job.join_limit; }

  const Node& node_;
  Egress& egress_;
  Limits limits_;
  Uptime uptime_;
  Gossip gossip_;
  Overload overload_;
  std::vector<Uptime> in_touch_;  ///< By node: the time for which its readings have been fresh.
  std::vector<Pulse> pulses_;
  std::vector<Part> ranks_;
  std::vector<Part> lanes_;
  std::vector<Neighbour> neighbours_;
  std::uint64_t heartbeats_ = 0;
  Time looked_at_;
  Time heard_us_;  ///< By any neighbour.
  Outage stall_;   ///< The engine's last.
  Outage cut_;
  Outage rank_stall_;
  Outage lane_stall_;
  Time neighbour_woke_at_;
  Time alone_at_;
  Time isolated_until_;
  bool is_isolated_ = false;
  std::optional<int> overslept_;  ///< A neighbour that has admitted it.
  bool is_overdue_ = false;
  bool joined_ = false;
};

}  // namespace landfall
