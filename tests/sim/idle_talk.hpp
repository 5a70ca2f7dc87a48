#pragma once

#include <map>
#include <set>

#include "shm/vote_header.hpp"
#include "stage.hpp"
#include "transport/udp/egress.hpp"

namespace landfall::sim {

std::optional<VoteHeader> deposit_in(const Outgoing& message);

/// Tells from the wire and the ranks' calls alone which datagrams no call can need. Those are of
/// two sockets that have traded no data since their ranks were last between calls. All their votes
/// have arrived, or are for a dropped plan that no call waits in, or are deposits whose receipt
/// nobody awaits.
class IdleTalk {
 public:
  IdleTalk(const Stage& stage, bool is_of_ranks) : stage_(stage), is_of_ranks_(is_of_ranks) {}

  /// Call for everything that the sockets of one kind send: the ranks', or the tellers'.
  bool includes(const Outgoing& datagram);

 private:
  struct SentVote {
    std::optional<StepId> id;  ///< A fragment or a notice has none, and is always needed.
    bool is_farewell = false;
  };

  /// From one socket to another.
  struct Flow {
    bool has_had_data = false;
    std::uint32_t demand = 0;
    std::uint64_t first_missing = 0;
    /// By number, those that may not have arrived.
    std::map<std::uint64_t, SentVote> votes;
  };

  bool needs_no_data(int sender) const;
  SentVote read(const Outgoing& vote);
  bool is_needless(const SentVote& vote) const;
  bool is_idle(Flow& flow) const;

  const Stage& stage_;
  bool is_of_ranks_;
  std::map<std::pair<int, int>, Flow> flows_;
  std::set<StepId> started_;
  std::set<StepId> dropped_;
};

}  // namespace landfall::sim
