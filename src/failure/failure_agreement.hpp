#pragma once

#include <list>
#include <map>
#include <set>

#include "failure/forgotten_steps.hpp"
#include "failure/verdict_sender.hpp"

namespace landfall {

/// After an alarm, gives all survivors the same answer on which steps were decided, and how.
///
/// Each engine floods a state that only grows: the members, which are the nodes that any member had
/// in touch when it halted; the steps whose fate some member needs; and which of those any knew
/// to be decided. It holds that state once it has the decisions of its own steps. It listens only
/// to members. So once all have held the same state, none can learn more, however slow the network.
/// If a member fails meanwhile, the caller ends the wait once its deadline has passed and no news
/// is on its way.
///
/// A node whose floods reach nobody follows what it hears of the others' verdict, since it may be
/// behind a queue, and so a survivor like them.
class FailureAgreement {
 public:
  using Send = VerdictSender::Send;

  /// Short-lived teams leave any number of decisions, among which those that matter would be lost.
  static constexpr std::size_t kManySteps = 512;

  FailureAgreement(const JobMap& job, int self, std::size_t most_bytes);

  /// Keeps a decision for as long as another engine could still be waiting for it.
  /// `date` is on the job's clock.
  void remember(const VoteMessage& decision, Time now, Time date = kNever);
  void forget_older_than(Time time);

  std::optional<Cause> cause_in(Bytes alarm) const;
  void raise(const Cause& cause, const std::vector<int>& in_touch, Time now);

  // Call these after raise().
  /// Call once all of the node's decisions are remembered.
  void join(const std::vector<StepId>& undecided);
  /// Call for each of those. See Alarm::Step::voted_after.
  void date(const StepId& id, Time voted_after);
  /// It came in order after `delay`. Only its copies share its `number`.
  void receive(int sender, Bytes message, Time now, Duration delay = {}, std::uint64_t number = 0);
  /// Floods go to `sender` too, since the contacts may no longer lead there.
  void on_heartbeat(int sender, Time now);
  /// A heartbeat or an alarm from `sender` has stood in queues for so long.
  void on_queueing(int sender, Duration time) { sender_.on_queueing(sender, time); }
  /// A slow port overflows. See FloodPace.
  void choke(Duration queueing) { sender_.choke(queueing); }
  /// Floods the newest decisions unasked, which saves whoever needs one the round trip of asking.
  void volunteer(std::size_t most);
  /// The deadline is near. News from a member that comes back now could reach only some of us.
  void refuse_latecomers(bool refuses = true) {
    refuses_latecomers_ = refuses;
    sender_.hurry(refuses);
  }
  /// Vouches for the present state, unless it has for another. A majority that does so needs no
  /// word from a member that has died.
  void sign();
  /// The floods may be waiting in a long queue.
  void spare_the_network(bool is_queued) { sender_.spare_the_network(is_queued); }
  /// A round trip may take longer than the verdict has.
  void set_distant(bool is_distant) { sender_.set_distant(is_distant); }
  /// Floods when that is due. True once the verdict stands, and the others have had time to see so.
  bool poll(Time now, const Send& send);
  /// This node has settled, so the others need not wait for it to hold their state.
  void withdraw(const Send& send);
  Time deadline() const { return sender_.deadline(); }

  bool raised() const { return verdict_.cause.has_value(); }
  bool has_joined() const { return has_joined_; }
  /// Whether a decision that is yet to come could matter here, or to a node that it must be passed
  /// to.
  bool has_use_for_news() const;
  /// Whether no flood has been echoed yet, though this node has a decision that is not confirmed,
  /// or lacks one that may have to be relayed.
  bool awaits_echo() const;
  /// Whether nothing here can change any more, and no contact seems to need repeats of that.
  bool is_final() const { return (verdict_.stands() || is_left_out_) && !sender_.sees_loss(); }
  bool is_left_out() const { return is_left_out_; }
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
  Duration lag() const { return verdict_.lag; }
  const FloodPace& pace() const { return sender_.pace(); }
  const Cause& cause() const { return *verdict_.cause; }
  std::vector<VoteMessage> decisions() const;
  /// Call with decisions(), before withdraw(). Nodes for which it is true give every step the same
  /// outcome, on any network. journal/agreed-verdict.md has the proof.
  bool is_agreed() const;

 private:
  struct Memory {
    VoteMessage decision;
    Time when;
    Time date;
  };

  /// A node that alarms or heartbeats come from.
  struct Peer {
    bool is_contact = false;  ///< Or else a stranger: see Circle.
    Time heard;
    Alarm::Summary newest;
    std::uint64_t digest = 0;      ///< Of the state that came with `newest`.
    std::set<std::uint64_t> news;  ///< The numbers of its alarms that had any.
  };

  /// The most that other nodes have said of each step.
  using Hearsay = std::map<StepId, Alarm::Step>;

  void follow_others(Time now);
  bool has_heard_a_member() const;
  const Hearsay& hearsay() const;
  static void overhear(Hearsay& hearsay, const Alarm& alarm);
  bool listens_to(int node, Time now, Duration delay) const;
  void on_step(int sender, const Alarm::Step& step, Time now);
  void on_summary(int sender, const Alarm::Summary& summary, const VerdictState& state, Time now);
  void on_progress(std::uint32_t progress, Time now);
  void on_motion(std::uint32_t motion, Time now);
  void on_state(const VerdictState& other);
  StepFate& add(const StepId& id);
  StepFate& ask(const StepId& id);
  void learn(const VoteMessage& decision);
  void mark_decided(StepFate& fate);
  void on_change();
  void hold();

  int nodes_;
  int self_;
  std::map<int, Peer> peers_;
  bool relays_;                 ///< Not all nodes are each other's contacts.
  std::list<Memory> memories_;  ///< The newest first.
  /// By context: nobody is two steps behind.
  std::map<std::uint64_t, std::list<Memory>::iterator> last_decisions_;
  ForgottenSteps forgotten_;

  Verdict verdict_;
  VerdictSender sender_;
  std::map<StepId, std::size_t> places_;  ///< Among the fates.
  std::size_t missing_ = 0;               ///< The decisions that this node's own steps still need.
  std::vector<StepId> own_doubts_;
  Hearsay of_members_;
  Hearsay of_others_;
  std::size_t volunteered_ = 0;  ///< The most that volunteer() has been asked for.
  Nodes withdrawn_;              ///< Contacts that count as holders of any state.
  bool has_joined_ = false;
  bool has_settled_ = false;
  bool has_signed_ = false;
  bool refuses_latecomers_ = false;
  bool is_left_out_ = false;  ///< All the others have agreed without this node.
  Time stands_since_ = kNever;
  Time progressed_at_;
  Time changed_at_;
  Duration stall_{};  ///< For how long there has been motion since the last news.
  Time differed_at_;
};

}  // namespace landfall
