#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "base/recent.hpp"
#include "shm/node_status.hpp"
#include "transport/transport.hpp"
#include "transport/udp/probe_budget.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// The messages that one socket has had for steps that are not decided here, or not yet begun.
class Inboxes {
 public:
  void add(std::uint64_t context) { last_decided_.try_emplace(context, 0); }
  void forget(std::uint64_t context);

  /// Oldest first. It lasts until on_decided() or forget().
  const std::vector<VoteMessage>& of(const StepId& id) { return inboxes_[id]; }
  void on_decided(const StepId& id);
  bool is_decided(const StepId& id) const;

  /// Takes a message of `sender`, and answers one that asks for a receipt. Returns its step, unless
  /// it is malformed. The step's Ballot must advance in this pass, to log a deposit before its
  /// receipt leaves.
  std::optional<StepId> receive(int sender, Bytes message, Transport& transport);
  /// What depends on a message that this socket has sent to `node`. `own_vote` gives this node's
  /// vote in the step that a context is deciding, or null.
  Stake stake_of(Bytes message, int node, const NodeStatus& status,
                 const std::function<const VoteHeader*(std::uint64_t context)>& own_vote) const;

 private:
  bool is_unawaited_farewell(const VoteHeader& vote) const;

  std::map<StepId, std::vector<VoteMessage>> inboxes_;
  std::unordered_map<std::uint64_t, std::uint64_t> last_decided_;  ///< By context.
  Recent<std::uint64_t, 256> forgotten_;  ///< A needless entry vote may come after the commit.
};

}  // namespace landfall
