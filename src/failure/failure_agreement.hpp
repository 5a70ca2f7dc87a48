#pragma once

#include <bitset>
#include <functional>
#include <map>

#include "shm/node_status.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// After an alarm, gives all survivors the same answer on which steps were decided, and how.
///
/// Each engine floods a state that only grows: the members, which are the nodes that any member had
/// in touch when it halted; the steps whose fate some member needs; and the decisions that any had
/// for them. It listens only to members. So once all have held the same state, none can learn more,
/// however slow the network. If a member fails meanwhile, the caller's deadline ends the wait.
class FailureAgreement {
 public:
  using Send = std::function<void(int node, Bytes alarm)>;

  FailureAgreement(const JobMap& job, int self, std::size_t most_bytes);

  /// Keeps a decision for as long as another engine could still be waiting for it.
  void remember(const VoteMessage& decision, Time now);
  void forget_older_than(Time time);

  std::optional<Cause> cause_in(Bytes alarm) const;
  void raise(const Cause& cause, const std::vector<int>& in_touch, Time now);

  // Call these after raise().
  /// Call once all of the node's decisions are remembered.
  void join(const std::vector<StepId>& undecided);
  void receive(int sender, Bytes alarm, Time now);
  /// The deadline is near. News from a member that comes back now could reach only some of us.
  void refuse_latecomers() { refuses_latecomers_ = true; }
  /// Floods when that is due. True once the verdict stands, and the others have had time to see so.
  bool poll(Time now, const Send& send);
  Time deadline() const { return next_flood_; }

  bool raised() const { return cause_.has_value(); }
  bool has_joined() const { return has_joined_; }
  const Cause& cause() const { return *cause_; }
  std::vector<VoteMessage> decisions() const;

 private:
  using Nodes = std::bitset<kMaxNodes>;

  struct State {
    std::uint64_t digest = 0;  ///< Of the steps, and of which are known to be decided.
    Nodes members;
    Nodes holders;  ///< The members that have held this very state.
  };

  /// Follows the steps in each flood to a contact.
  struct Summary {
    State state;
    std::uint32_t serial;
    std::uint32_t echo;  ///< The newest serial from that contact.
  };

  struct Fate {
    std::optional<VoteMessage> decision;
    int version = 0;  ///< That of the state which first had it so.
  };

  struct Memory {
    VoteMessage decision;
    Time when;
  };

  struct Contact {
    Time heard;
    Time sent;
    std::uint32_t serial = 0;
    std::uint32_t steps_sent_with = 0;  ///< The serial of the last flood that had steps.
    int version_sent = 0;
    Summary newest{};
  };

  bool listens_to(int node, Time now) const;
  void on_state(const State& other);
  void ask(const StepId& id);
  void learn(const VoteMessage& decision);
  void on_change();
  void flood_soon();
  void flood(int node, Contact& contact, Time now, const Send& send);
  std::vector<std::vector<std::byte>> write_steps(int newer_than);

  int nodes_;
  int self_;
  std::size_t most_bytes_;
  std::map<int, Contact> contacts_;
  std::map<std::uint64_t, Memory> last_decisions_;  ///< By context: nobody is two steps behind.

  std::optional<Cause> cause_;
  std::map<StepId, Fate> fates_;
  State state_;
  int version_ = 0;
  bool has_joined_ = false;
  bool refuses_latecomers_ = false;
  bool is_left_out_ = false;  ///< All the others have agreed without this node.
  Time agreed_at_ = kNever;
  Time last_flood_;
  int resends_ = 0;
  Time next_flood_ = kNever;
};

}  // namespace landfall
