#pragma once

#include "agreement/links.hpp"

namespace landfall {

/// Watches the node's ranks, its neighbours and its channels, and names the first that fails.
class FailureDetector {
 public:
  FailureDetector(const Node& node, Egress& egress, const Links& links, Time now);

  /// False if it is malformed.
  bool on_heartbeat(const Datagram& heartbeat, Time now);
  /// Every engine has been heard from, so the start-up allowance is over.
  void on_joined() { joined_ = true; }

  /// What ranks and lanes have announced. Cheap enough for every pass.
  std::optional<Cause> announced_failure() const;
  /// Sends heartbeats, and looks for silence. Call every kBeatPeriod.
  std::optional<Cause> beat(Time now);

 private:
  struct Neighbour {
    int node;
    Silence silence;
    Duration silent_for;
    std::uint64_t newest_heartbeat = 0;
  };

  void notice_isolation(Time now);
  void send_heartbeats();
  Cause blame_rank(Code code, int local, std::string_view deed) const;
  Cause blame_node(int node, std::string_view deed) const;
  Duration node_limit() const { return joined_ ? node_.job.silence : node_.job.join_limit; }

  const Node& node_;
  Egress& egress_;
  const Links& links_;
  std::vector<Pulse> ranks_;
  std::vector<Neighbour> neighbours_;
  std::uint64_t heartbeats_ = 0;
  Time isolated_until_;
  bool is_isolated_ = false;
  bool joined_ = false;
};

}  // namespace landfall
