#include "vote/teller.hpp"

namespace landfall {
namespace {

template <std::size_t kBits>
std::vector<std::uint16_t> list_of(const std::bitset<kBits>& bits, std::size_t count) {
  std::vector<std::uint16_t> list;
  for (std::size_t bit = 0; bit < count; ++bit) {
    if (bits[bit]) list.push_back(static_cast<std::uint16_t>(bit));
  }
  return list;
}

}  // namespace

void Teller::on_entered(std::uint64_t id, int leader, std::uint64_t offset) {
  const auto known = contexts_.find(id);
  note_news(known != contexts_.end() ? known->second : add(id, leader, offset));
}

void Teller::on_voted(std::uint64_t id) {
  Context& context = contexts_.at(id);
  context.has_voted = true;
  note_news(context);
}

Teller::Context& Teller::add(std::uint64_t id, int leader, std::uint64_t offset) {
  Slot& slot = *reinterpret_cast<Slot*>(node_.ranks[leader].at_small({offset, sizeof(Slot)}));
  if (const auto [user, is_first] = context_in_.try_emplace({leader, offset}, id); !is_first) {
    contexts_.erase(user->second);
    inboxes_.forget(std::exchange(user->second, id));
  }
  inboxes_.add(id);
  Context& context = contexts_[id];
  context.id = id;
  context.leader = leader;
  context.slot = &slot;
  context.nodes = list_of(slot.team.nodes, node_.job.nodes);
  context.locals = list_of(slot.team.locals, node_.ranks.size());
  const auto position = std::ranges::find(context.nodes, node_.index) - context.nodes.begin();
  context.meetings = {static_cast<int>(position), static_cast<int>(context.nodes.size())};
  return context;
}

bool Teller::receive(int sender, Bytes message) {
  const std::optional<StepId> id = inboxes_.receive(sender, message, transport_);
  if (!id) return false;
  const auto known = contexts_.find(id->context);
  if (known != contexts_.end() && known->second.ballot) note_news(known->second);
  return true;
}

Stake Teller::stake_of(int peer, Bytes message) const {
  return inboxes_.stake_of(message, peer, node_.status, [&](std::uint64_t id) {
    const Context& context = contexts_.at(id);
    // Without a ballot, the leader may be writing its next vote.
    return context.ballot ? &context.slot->sum.vote : nullptr;
  });
}

void Teller::note_news(Context& context) {
  if (!std::exchange(context.has_news, true)) with_news_.push_back(&context);
}

bool Teller::advance(Time now) {
  for (auto timer = timers_.begin(); timer != timers_.end() && timer->first <= now; ++timer)
    note_news(contexts_.at(timer->second));
  if (with_news_.empty()) return false;
  std::erase_if(with_news_, [&](Context* context) {
    advance(*context, now);
    return !context->has_news;
  });
  send_letters();
  return !with_news_.empty();
}

void Teller::advance(Context& context, Time now) {
  if (!context.ballot) {
    context.rounds = context.meetings.rounds(node_.job, context.slot->sum.hop);
    context.ballot =
        std::make_unique<Ballot>(host_for(context), inboxes_.of(context.slot->sum.vote.id), now);
  }
  Ballot& ballot = *context.ballot;
  const Awaited awaited = find_awaited(context.rounds, ballot.inbox());
  context.slot->awaited_round.store(awaited.round, std::memory_order_relaxed);
  context.slot->awaited_parts.store(awaited.parts, std::memory_order_relaxed);
  if (std::exchange(context.has_voted, false)) ballot.on_members_voted();
  context.has_news = ballot.advance(now) && !ballot.has_shown_decision();
  if (!ballot.has_shown_decision()) return set_deadline(context, ballot.deadline());
  set_deadline(context, kNever);
  inboxes_.on_decided(ballot.id());
  context.ballot.reset();
}

Ballot::Host Teller::host_for(Context& context) {
  const auto send = [this, &context](int position, Bytes message, LinkNeed /*need*/) {
    letters_.push_back({context.nodes[position], {texts_.size(), message.size()}});
    append(texts_, message);
  };
  const auto wake_members = [this, &context] {
    for (const int local : context.locals) {
      Bell& bell = node_.ranks[local].queues->caller_bell;
      if (bell.has_dozers()) node_.waker.wake_rank(bell);
    }
  };
  VoteLog& log = node_.ranks[context.leader].queues->tellers_log;
  const int nodes = static_cast<int>(context.nodes.size());
  return {node_, log, *context.slot, nodes, context.rounds, send, wake_members};
}

void Teller::set_deadline(Context& context, Time deadline) {
  if (deadline == context.deadline) return;
  timers_.erase({std::exchange(context.deadline, deadline), context.id});
  if (deadline != kNever) timers_.emplace(deadline, context.id);
}

/// Messages in a row for one peer cost about as much as one.
void Teller::send_letters() {
  std::ranges::sort(letters_, {},
                    [](const Letter& each) { return std::pair(each.node, each.text.offset); });
  for (const auto& [node, text] : letters_)
    transport_.send(node, Bytes(texts_).subspan(text.offset, text.bytes), LinkNeed::always);
  letters_.clear();
  texts_.clear();
}

}  // namespace landfall
