#pragma once

#include <map>
#include <set>

#include "shm/vote_header.hpp"
#include "transport/udp/egress.hpp"

namespace landfall::sim {

std::optional<VoteHeader> deposit_in(const Outgoing& message);

/// Tells from the wire alone which datagrams no call can need: those of two sockets that have
/// traded only votes, all of which have arrived or are farewells to a plan that nobody has started,
/// and deposits whose receipt nobody awaits.
class IdleTalk {
 public:
  /// Call for everything that the sockets of one kind send: the ranks', or the tellers'.
  bool includes(const Outgoing& datagram);

 private:
  /// From one socket to another.
  struct Flow {
    bool has_had_data = false;
    std::uint64_t first_missing = 0;
    /// By number, those that may not have arrived. A farewell has its step.
    std::map<std::uint64_t, std::optional<StepId>> votes;
  };

  std::optional<StepId> farewell_in(const Outgoing& vote);
  bool is_idle(Flow& flow) const;

  std::map<std::pair<int, int>, Flow> flows_;
  std::set<StepId> started_;
};

}  // namespace landfall::sim
