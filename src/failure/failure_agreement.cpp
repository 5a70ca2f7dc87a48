#include "failure/failure_agreement.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "failure/limits.hpp"
#include "failure/neighbours.hpp"

namespace landfall {
namespace {

constexpr Duration kFloodPeriod = std::chrono::milliseconds(30);
constexpr Duration kShortestFloodGap = std::chrono::milliseconds(3);

// An alarm's payload is a run of these, each followed by what it names.
enum class Item : std::uint8_t { cause, question, commit };

}  // namespace

FailureAgreement::FailureAgreement(const Node& node, Egress& egress)
    : node_(node),
      egress_(egress),
      settling_time_(node.job.nodes == 1 ? Duration{} : Limits(node.job.silence).settling) {}

void FailureAgreement::remember(const VoteMessage& decision, Time now) {
  // Every member has finished the plan's steps, and nobody waits for a farewell.
  if (decision.ballot.arguments.planning == kFarewell) {
    last_commits_.erase(decision.ballot.id.context);
    return;
  }
  if (const auto asked = fates_.find(decision.ballot.id); asked != fates_.end())
    asked->second = decision;
  // A neighbour's word of the last step may come before the ranks' logs of earlier ones are read.
  Memory& last = last_commits_[decision.ballot.id.context];
  if (decision.ballot.id.step >= last.decision.ballot.id.step) last = {decision, now};
}

void FailureAgreement::forget_old(Time now) {
  // A vote takes at most ten rounds, and each gives up after the silence limit.
  std::erase_if(last_commits_, [&](const auto& entry) {
    return now - entry.second.when > 12 * node_.job.silence;
  });
}

std::optional<Cause> FailureAgreement::cause_in(const Datagram& alarm) {
  Bytes payload = alarm.payload;
  if (take<Item>(payload) != Item::cause) return std::nullopt;
  std::optional<Cause> cause = take<Cause>(payload);
  if (!cause || cause->code < Code::startup || cause->code > Code::node_silent) return std::nullopt;
  cause->message.back() = '\0';
  return cause;
}

void FailureAgreement::raise(const Cause& cause, Time now) {
  cause_ = cause;
  since_alarm_.heard(now);
  next_flood_ = now;
}

void FailureAgreement::ask(const StepId& id) {
  const auto [fate, is_new] = fates_.try_emplace(id);
  if (!is_new) return;
  const auto known = last_commits_.find(id.context);
  if (known != last_commits_.end() && known->second.decision.ballot.id == id) {
    fate->second = known->second.decision;
  }
  next_flood_ = std::min(next_flood_, last_flood_ + kShortestFloodGap);
}

/// A node that was paused or cut off may be back at any moment, and news that it brings late could
/// reach only some of us. An engine that hears nobody else has nobody to disagree with.
bool FailureAgreement::listens_to(int node) {
  const auto is_recent = [&](Duration heard) { return elapsed_ - heard <= settling_time_ / 2; };
  if (!is_recent(heard_[node]) && is_recent(last_heard_)) return false;
  heard_[node] = last_heard_ = elapsed_;
  return true;
}

void FailureAgreement::receive(const Datagram& alarm) {
  if (!listens_to(alarm.header.node)) return;

  for (Bytes payload = alarm.payload; const std::optional<Item> item = take<Item>(payload);) {
    if (item == Item::cause) {
      if (!take<Cause>(payload)) return;
    } else if (item == Item::question) {
      const std::optional<StepId> id = take<StepId>(payload);
      if (!id) return;
      ask(*id);
    } else {
      std::optional<VoteMessage> decision = VoteMessage::read(payload);
      if (!decision || !decision->commits()) return;
      std::optional<VoteMessage>& fate = fates_[decision->ballot.id];
      if (!fate) next_flood_ = std::min(next_flood_, last_flood_ + kShortestFloodGap);
      fate = std::move(decision);
    }
  }
}

bool FailureAgreement::poll(Time now) {
  elapsed_ = since_alarm_.look(now);
  if (now >= next_flood_) {
    flood();
    last_flood_ = now;
    next_flood_ = now + kFloodPeriod;
  }
  return elapsed_ >= settling_time_;
}

void FailureAgreement::flood() {
  std::vector<std::vector<std::byte>> messages(1);
  append(messages[0], bytes_of(Item::cause));
  append(messages[0], bytes_of(*cause_));
  for (const auto& [id, fate] : fates_) {
    std::vector<std::byte> item;
    append(item, bytes_of(fate ? Item::commit : Item::question));
    if (fate) {
      fate->write(item);
    } else {
      append(item, bytes_of(id));
    }
    // The alarm must pass a path that drops large datagrams.
    if (messages.back().size() + item.size() > max_payload(kSmallestMtu)) messages.emplace_back();
    append(messages.back(), item);
  }
  // With many steps in doubt a flood overflows sockets, which would drop the same tail every time.
  // Turning by the golden ratio brings each message near the front within a few floods.
  const double turn = std::fmod(floods_++ / std::numbers::phi, 1.0);
  const auto turned = static_cast<int>(turn * static_cast<double>(messages.size() - 1));
  std::rotate(messages.begin() + 1, messages.begin() + 1 + turned, messages.end());
  for (const std::vector<std::byte>& message : messages) {
    const Bytes kept = egress_.keep(message);
    for (const int neighbour : neighbours_of(node_.index, node_.job.nodes)) {
      egress_.send(neighbour, {.kind = Kind::alarm}, kept);
    }
  }
}

std::vector<VoteMessage> FailureAgreement::commits() const {
  std::vector<VoteMessage> decisions;
  for (const auto& [id, fate] : fates_) {
    if (fate) decisions.push_back(*fate);
  }
  return decisions;
}

}  // namespace landfall
