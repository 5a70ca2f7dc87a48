#pragma once

#include <memory>
#include <set>

#include "vote/ballot.hpp"
#include "vote/inboxes.hpp"
#include "vote/radix.hpp"

namespace landfall {

/// Runs the Ballots that a node's leaders hand over, in one lane. So no rank wakes for a round of a
/// vote, and what several teams have for one node in a pass leaves together. No vote waits for
/// another.
class Teller {
 public:
  Teller(const Node& node, Transport& transport) : node_(node), transport_(transport) {}

  /// The local rank `leader` has shown its node's sum for context `id`, in the slot at `offset`.
  void on_entered(std::uint64_t id, int leader, std::uint64_t offset);
  /// All the node's members of that step have voted.
  void on_voted(std::uint64_t id);
  /// Takes another node's message. False if it is malformed.
  bool receive(int sender, Bytes message);
  Stake stake_of(int peer, Bytes message) const;

  /// Call once in a pass. True if another should follow at once.
  bool advance(Time now);
  Time deadline() const { return timers_.empty() ? kNever : timers_.begin()->first; }

 private:
  /// A team or plan. It stays until its slot serves another, so that its end needs no order.
  struct Context {
    std::uint64_t id = 0;
    int leader = 0;
    Slot* slot = nullptr;
    std::vector<std::uint16_t> nodes;  ///< By position.
    std::vector<std::uint16_t> locals;
    Meetings meetings;
    std::span<const Round> rounds;   ///< Of the ballot.
    std::unique_ptr<Ballot> ballot;  ///< Null between steps.
    bool has_voted = false;
    bool has_news = false;
    Time deadline = kNever;
  };
  struct Letter {
    int node;
    Extent text;  ///< In texts_.
  };

  Context& add(std::uint64_t id, int leader, std::uint64_t offset);
  void note_news(Context& context);
  Ballot::Host host_for(Context& context);
  void advance(Context& context, Time now);
  void set_deadline(Context& context, Time deadline);
  void send_letters();

  const Node& node_;
  Transport& transport_;
  Inboxes inboxes_;
  std::unordered_map<std::uint64_t, Context> contexts_;
  std::map<std::pair<int, std::uint64_t>, std::uint64_t> context_in_;  ///< By leader and offset.
  std::vector<Context*> with_news_;
  std::set<std::pair<Time, std::uint64_t>> timers_;  ///< Each with its context.
  std::vector<Letter> letters_;
  std::vector<std::byte> texts_;
};

}  // namespace landfall
