#pragma once

#include <map>
#include <set>

#include "shm/vote_header.hpp"
#include "stage.hpp"
#include "transport/udp/egress.hpp"

namespace landfall::sim {

std::optional<VoteHeader> deposit_in(const Outgoing& message);

/// Tells from the wire alone which datagrams no call can need: those of two sockets that have
/// traded only votes, all of which have arrived or are farewells to a plan that nobody has started,
/// and deposits whose receipt nobody awaits.
///
/// That asks for some errors which P7 forbids. Where `calls_end_needs`, data counts only until its
/// rank is between calls, and a dropped plan's votes only while a call waits in it.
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

  bool calls_end_needs() const { return stage_.scenario.calls_end_needs; }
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
