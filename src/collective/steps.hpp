#pragma once

#include <list>
#include <unordered_map>

#include "collective/step.hpp"
#include "vote/inboxes.hpp"

namespace landfall {

/// A rank's steps in progress, any number of them. Those of one team or plan run in turn. Nothing
/// here waits.
class Steps {
 public:
  explicit Steps(StepParts parts);

  /// Makes a team or plan known. With `room` for a Slot, neither this nor its steps can be refused
  /// for lack of memory.
  void add(std::uint64_t context, const std::shared_ptr<const Membership>& team,
           Workspace room = {});
  /// Gives up the receive area, which Claims has found free. `vote` has the step's id and
  /// arguments. `schedule` is null for a step that only votes, and otherwise lasts until close().
  Step& open(const VoteHeader& vote, const Schedule* schedule = nullptr);
  // See those of Step.
  void mark_ready(Step& step, Fraction ready, std::uint64_t mark);
  void start(Step& step, Bytes values, std::uint64_t mark, Time now);
  /// For a step that is decided or withdrawn, or once the node has halted.
  void close(Step& step);
  /// The team or plan is gone. Its last step, if that is still open, closes itself.
  void forget(std::uint64_t context);
  /// For a rank that is leaving: tells the job in which plans its farewell still votes.
  void show_farewells() const;

  /// Takes another leader's message. False if it is malformed.
  bool receive(int sender, Bytes message) {
    return inboxes_.receive(sender, message, parts_.transport).has_value();
  }
  /// What depends on a message that this rank has sent to `peer`.
  Stake stake_of(int peer, Bytes message) const {
    return inboxes_.stake_of(
        message, parts_.node.job.places[peer].node, parts_.node.status,
        [&](std::uint64_t id) { return &contexts_.at(id).neighbours.own().sum.vote; });
  }
  /// Call before the socket is read, and advance() after it. Blocks that wait there for a step that
  /// has just started then land at once, and need not be kept aside.
  void prepare(Time now);
  // Each returns whether it did anything. See Step.
  bool advance(Time now);
  bool copy();
  void settle();
  /// Once the final verdict is settled: no pass visits the steps that it has left undecided.
  void give_up() { active_.clear(); }
  /// Advances the steps that nobody waits for. Call several times a second.
  void tend(Time now);
  /// Takes back every Step::hold_while(). Returns whether there was any.
  bool hasten();

  /// Whether any step may have to move or take blocks or votes.
  bool is_active() const { return !active_.empty() || parked_on_socket_ != 0; }
  std::size_t active_count() const { return active_.size(); }
  /// Calls `use` with each active step and its team, until that returns false.
  void visit_active(auto use) const {
    for (const Context* context : active_) {
      if (!use(context->undecided.front(), context->neighbours.team())) return;
    }
  }
  bool needs_socket() const;
  bool has_at_work(Driver driver) const;
  Time deadline() const;

  /// Whether an open step writes any of these addresses, but for one of that schedule.
  bool fills(const Footprint& cells, const Schedule* except) const;
  /// The same, but for a plan in place that is only released, into which nothing lands yet.
  bool fills_now(const Footprint& cells) const;
  /// Whether one that is started or marked ready reads any.
  bool sends(const Footprint& cells) const;
  /// Whether an open step reads or writes any, or will once it starts.
  bool needs(const Extent& extent) const;
  /// Whether they are in the send area of a step that is marked ready, and not yet started.
  bool sends_early_from(const Extent& addresses) const;
  bool has_started_step() const;
  /// Whether this rank stages a step, or all members have entered one that is not yet decided.
  bool moves_blocks() const;
  /// How many have been decided so far, but for those in the background.
  std::uint64_t decided() const { return decided_; }

 private:
  struct Context {
    Context(Steps& steps, std::uint64_t id, const std::shared_ptr<const Membership>& team,
            Workspace room)
        : neighbours(steps.parts_.node, steps.slots_, id, team, std::move(room)) {}

    Neighbourhood neighbours;
    std::list<Step> undecided;  ///< In order. Only the first runs.
    std::list<Step> decided;
    bool is_forgotten = false;
    bool is_parked = false;
  };

  /// The hulls are copies, so that a search among thousands of steps need not visit each.
  struct WithBlocks {
    const Step* operator->() const { return step; }

    Step* step;
    Extent reads;
    Extent writes;
  };

  bool advance(std::vector<Context*>& contexts, const std::function<bool(Step&)>& action);
  bool share_pass(const std::function<bool(Step&, bool may_copy)>& action);
  void set_parked(Context& context, bool is_parked);
  void wake(const Step& step);
  void erase(std::uint64_t context);

  StepParts parts_;
  SlotTable slots_;
  Inboxes inboxes_;
  std::unordered_map<std::uint64_t, Context> contexts_;
  std::vector<Context*> active_;
  std::vector<Context*> background_;
  // Once a released step has opened its region, it is in neither while it is idle, so that a pass
  // costs the same however many plans are released.
  std::size_t parked_on_socket_ = 0;
  std::vector<WithBlocks> with_blocks_;  ///< In no order. Each step has its place.
  std::uint64_t decided_ = 0;
  bool has_started_on_socket_ = false;  ///< Since the last prepare().
};

}  // namespace landfall
