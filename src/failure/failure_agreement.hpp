#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "failure/forgotten_steps.hpp"
#include "failure/verdict_state.hpp"
#include "shm/node_status.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// After an alarm, gives all survivors the same answer on which steps were decided, and how.
///
/// Each engine floods a state that only grows: the members, which are the nodes that any member had
/// in touch when it halted; the steps whose fate some member needs; and the decisions that any had
/// for them. It listens only to members. So once all have held the same state, none can learn more,
/// however slow the network. If a member fails meanwhile, the caller ends the wait once its
/// deadline has passed and no news is on its way.
///
/// A node whose floods reach nobody follows what it hears of the others' verdict, since it may be
/// behind a queue, and so a survivor like them.
class FailureAgreement {
 public:
  using Send = std::function<void(int node, Bytes alarm)>;

  /// So few go with every flood, and need no round trip to show that they were lost.
  static constexpr std::size_t kFewSteps = 4;

  /// Short-lived teams leave any number of decisions, among which those that matter would be lost.
  static constexpr std::size_t kManySteps = 512;

  /// Just enough for the summary of 1,024 nodes. Steps can be cut to it.
  static constexpr int kLastResortMtu = 408;

  FailureAgreement(const JobMap& job, int self, std::size_t most_bytes);

  /// Keeps a decision for as long as another engine could still be waiting for it.
  void remember(const VoteMessage& decision, Time now);
  void forget_older_than(Time time);

  std::optional<Cause> cause_in(Bytes alarm) const;
  void raise(const Cause& cause, const std::vector<int>& in_touch, Time now);

  // Call these after raise().
  /// Call once all of the node's decisions are remembered.
  void join(const std::vector<StepId>& undecided);
  /// It came in order after `delay`. Only its copies share its `number`.
  void receive(int sender, Bytes alarm, Time now, Duration delay = {}, std::uint64_t number = 0);
  /// Floods go to `sender` too, since the contacts may no longer lead there.
  void on_heartbeat(int sender, Time now);
  /// Floods the newest decisions unasked, which saves whoever needs one the round trip of asking.
  void volunteer(std::size_t most);
  /// The deadline is near. News from a member that comes back now could reach only some of us.
  void refuse_latecomers(bool refuses = true) { refuses_latecomers_ = refuses; }
  /// Vouches for the present state, unless it has for another. A majority that does so needs no
  /// word from a member that has died.
  void sign();
  /// The floods may be waiting in a long queue.
  void spare_the_network(bool is_queued) { is_queued_ = is_queued; }
  /// Floods when that is due. True once the verdict stands, and the others have had time to see so.
  bool poll(Time now, const Send& send);
  /// This node has settled, so the others need not wait for it to hold their state.
  void withdraw(const Send& send);
  Time deadline() const { return next_flood_; }

  bool raised() const { return cause_.has_value(); }
  bool has_joined() const { return has_joined_; }
  /// Whether a decision that is yet to come could matter here, or to a node that it must be passed
  /// to.
  bool has_use_for_news() const;
  /// Whether no flood has been echoed yet, though this node has a decision that is not confirmed,
  /// or lacks one that may have to be relayed.
  bool awaits_echo() const;
  /// Whether some flood has been echoed.
  bool is_heard() const;
  /// Whether every member has echoed a flood itself.
  bool is_heard_by_all() const;
  /// When news last reached some member, or one was seen on its way to the same state.
  Time progressed_at() const { return progressed_at_; }
  /// The same, but only for news, of which there is only so much.
  Time changed_at() const { return changed_at_; }
  /// When a member with other steps was last heard.
  Time differed_at() const { return differed_at_; }
  /// The longest that a flood has taken between any two members.
  Duration lag() const { return lag_; }
  /// `wait`, grown in proportion to the floods' period under lasting loss.
  Duration stretched(Duration wait) const;
  const Cause& cause() const { return *cause_; }
  std::vector<VoteMessage> decisions() const;
  /// Call with decisions(), before withdraw(). Nodes for which it is true give every step the same
  /// outcome, on any network. journal/agreed-verdict.md has the proof.
  bool is_agreed() const;

 private:
  /// Follows the steps in each flood to a contact, with the sender's VerdictState.
  struct Summary {
    std::uint32_t serial;
    std::uint32_t echo;  ///< The newest serial from that contact.
    std::uint32_t progress;
    std::uint32_t motion;
    std::uint16_t lag_ms;
    std::uint8_t is_last;   ///< 1 if the sender has settled.
    std::uint8_t is_lossy;  ///< See Contact.
  };

  struct Fate {
    std::optional<VoteMessage> decision;
    int version = 0;  ///< That of the state which first had it so.
    bool is_asked = false;
    Nodes told_by{};  ///< The contacts that have sent the decision or its receipt.
  };

  struct Memory {
    VoteMessage decision;
    Time when;
  };

  struct Contact {
    bool has_spoken = false;
    bool has_echo = false;
    bool is_lossy = false;  ///< Either end has missed a flood of the other.
    Time heard;
    Time sent;
    std::uint32_t serial = 0;
    std::uint32_t steps_sent_with = 0;  ///< The serial of the last flood that had steps.
    int version_sent = 0;
    StepId last_repeated;
    StepId last_wanted;
    std::set<StepId> wanted;  ///< Decided steps that it has asked about since their last repair.
    Summary newest{};
    std::uint64_t digest = 0;      ///< Of the state that came with `newest`.
    std::set<std::uint64_t> news;  ///< The numbers of its alarms that had any.
    std::set<StepId> receipts;     ///< For its decisions since the last flood.
  };

  /// The steps that other nodes have sent, with a decision if any of them had one.
  using Hearsay = std::map<StepId, std::optional<VoteMessage>>;

  void follow_others(Time now);
  bool has_heard_a_member() const;
  const Hearsay& hearsay() const;
  static void overhear(Hearsay& hearsay, Bytes alarm);
  bool listens_to(int node, Time now, Duration delay) const;
  void read(int sender, Bytes alarm, std::uint64_t number, Time now);
  void on_progress(std::uint32_t progress, Time now);
  void on_motion(std::uint32_t motion, Time now);
  void on_state(const VerdictState& other);
  void add(const StepId& id);
  void ask(const StepId& id);
  void learn(const VoteMessage& decision);
  void on_change();
  void bear_witness();
  void flood_soon();
  void flood(int node, Contact& contact, Time now, const Send& send);
  bool repairs(const Contact& contact) const;
  void repair(Time now, const Send& send);
  std::vector<std::byte> write_repeats(int node, Contact& contact) const;
  void send_receipts(int node, const Contact& contact, const Send& send) const;
  void send_summary(int node, const Contact& contact, bool is_last, const Send& send) const;
  std::vector<std::vector<std::byte>> write_steps(const std::function<bool(const Fate&)>& is_due,
                                                  bool are_new);

  int nodes_;
  int self_;
  std::size_t most_bytes_;
  std::map<int, Contact> contacts_;
  bool relays_;                 ///< Not all nodes are each other's contacts.
  std::list<Memory> memories_;  ///< The newest first.
  /// By context: nobody is two steps behind.
  std::map<std::uint64_t, std::list<Memory>::iterator> last_decisions_;
  ForgottenSteps forgotten_;

  std::optional<Cause> cause_;
  std::map<StepId, Fate> fates_;
  std::vector<StepId> own_doubts_;
  Hearsay of_members_;
  Hearsay of_others_;
  std::size_t asked_ = 0;        ///< Of the fates.
  std::size_t volunteered_ = 0;  ///< The most that volunteer() has been asked for.
  VerdictState state_;
  Nodes withdrawn_;  ///< Contacts that count as holders of any state.
  int version_ = 0;
  bool has_joined_ = false;
  bool has_settled_ = false;
  bool has_signed_ = false;
  bool refuses_latecomers_ = false;
  bool is_queued_ = false;
  bool is_left_out_ = false;  ///< All the others have agreed without this node.
  Time stands_since_ = kNever;
  /// Counts on with each piece of news for any member, of which there are only so many.
  std::uint32_t progress_ = 0;
  /// Counts on whenever a member is seen on its way to the same state, so that all wait for it.
  std::uint32_t motion_ = 0;
  Time progressed_at_;
  Time changed_at_;
  Time differed_at_;
  Duration lag_{};
  Time last_flood_;
  int resends_ = 0;
  Time next_flood_ = kNever;
  Time next_repair_;
  Time busy_since_;  ///< There has been progress ever since.
  Duration backoff_{};
  int last_repaired_ = 0;  ///< A contact.
};

}  // namespace landfall
