#include "failure/verdict_sender.hpp"

#include <algorithm>
#include <utility>

#include "base/silence.hpp"
#include "failure/contacts.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {
namespace {

using std::chrono::milliseconds;

/// An alarm that the lease raises has only 0.2 s left, in which to outlast any loss.
constexpr Duration kLastFloodPeriod = milliseconds(10);
constexpr Duration kShortestFloodGap = milliseconds(3);
/// A contact that is further behind gets one flood a beat.
constexpr std::uint32_t kMostUnanswered = 8;
/// Under loss that would leave gaps which look like the end of a member. So many fill a round trip.
constexpr std::uint32_t kMostUnansweredUnderLoss = 40;
/// More repeats would keep a long queue from draining, and the answer that ends the verdict must
/// pass it too.
constexpr Duration kQueuedFloodPeriod = 3 * kBeatPeriod;
/// Slower repairs make errors late at 40% loss: journal/agreed-verdict.md.
constexpr Duration kRepairTimePerByte = std::chrono::microseconds(2);
/// A choked flood takes no further datagram of steps once they have so many bytes.
constexpr std::size_t kChokedRoom = 1400;
/// A request and its answer take up to four periods on each hop, and either may be lost.
constexpr int kPeriodsForSource = 12;
constexpr int kPartingDatagrams = 4;
constexpr std::size_t kHeaderBytes = kIpAndUdpHeaders + sizeof(Header);

std::uint16_t to_ms(Duration time) {
  return static_cast<std::uint16_t>(std::min<std::int64_t>(time / milliseconds(1), UINT16_MAX));
}

}  // namespace

VerdictSender::VerdictSender(const JobMap& job, int self, std::size_t most_bytes)
    : nodes_(job.nodes),
      self_(self),
      most_bytes_(most_bytes),
      pace_(job.silence / 3),
      random_(hash_of(self)) {
  for (const int contact : contacts_of(self, job.nodes)) add_contact(contact);
}

VerdictSender::Delivery& VerdictSender::Contact::delivery(std::size_t index) {
  if (index >= deliveries.size()) deliveries.resize(index + 1);
  return deliveries[index];
}

void VerdictSender::on_queueing(int node, Duration time) {
  const auto contact = contacts_.find(node);
  if (contact == contacts_.end()) return;
  contact->second.queueing = std::max(contact->second.queueing, time);
  pace_.on_queueing(time);
}

void VerdictSender::on_alarm(int node, const Alarm& alarm) {
  contacts_[node].has_spoken = true;
  pace_.choke(milliseconds(alarm.summary.slowest_ms));
  pace_.on_queueing(milliseconds(alarm.summary.queueing_ms));
}

void VerdictSender::on_read(int node, const Alarm& alarm) {
  Contact& contact = contacts_.at(node);
  if (alarm.number != 0) contact.receipts.add(alarm.number);
  std::erase_if(contact.unconfirmed, [&](const Unconfirmed& datagram) {
    if (!alarm.receipts.has(datagram.number))
      return datagram.number < alarm.receipts.newest && !alarm.receipts.covers(datagram.number);
    for (const auto& [index, word] : datagram.steps)
      contact.delivery(index).confirmed = std::max(contact.delivery(index).confirmed, word);
    return true;
  });
  if (!alarm.state || alarm.summary.serial <= contact.newest.serial) return;
  contact.is_lossy |=
      alarm.summary.serial > contact.newest.serial + 1 || alarm.summary.is_lossy != 0;
  if (contact.newest.serial == 0) contact.before_echo = contact.serial;
  contact.newest = alarm.summary;
  contact.heard_with = contact.serial;
  contact.digest = alarm.state->digest;
}

/// A question is sent back all the same, since a node that is not heard follows what it hears.
void VerdictSender::on_step(int node, std::size_t index, Word word) {
  if (word == Word::question) return;
  Delivery& delivery = contacts_.at(node).delivery(index);
  delivery.is_requested |= word == Word::request;
  delivery.confirmed = std::max(delivery.confirmed, word == Word::request ? Word::decided : word);
}

void VerdictSender::choke(Duration queueing) {
  pace_.on_queueing(queueing);
  pace_.choke(std::max(queueing, FloodPace::kUsualPeriod));
}

void VerdictSender::on_stall(Duration time) {
  if (has_lost_steps_) pace_.on_stall(time);
}

bool VerdictSender::sees_loss() const {
  return std::ranges::any_of(contacts_, [](const auto& entry) {
    return entry.second.is_lossy && entry.second.newest.is_last == 0;
  });
}

void VerdictSender::flood_soon() {
  if (!pace_.is_choked()) flood_at(last_flood_ + kShortestFloodGap);
}

void VerdictSender::poll(const Verdict& verdict, Time now, const Send& send) {
  if (now < next_flood_) return;
  for (auto& [node, contact] : contacts_) contact.deliveries.resize(verdict.fates.size());
  pace_.on_flood();
  choose_sources(verdict, now);
  flood(verdict, now, send);
  repair(verdict, now, send);
  // With repairs, faster floods would leave a port no time to drain before the summaries.
  const bool is_paced =
      pace_.is_choked() ||
      (!verdict.stands() && std::ranges::any_of(contacts_, [&](const auto& entry) {
        return repairs(verdict, entry.second);
      }));
  last_flood_ = now;
  next_flood_ = now + (hurries_ && !is_paced ? kLastFloodPeriod : pace_.period());
  // Engines that flood in step would meet in the same queue each time.
  if (pace_.is_choked())
    next_flood_ += pace_.period() * static_cast<int>(random_.next() % 11) / 100;
}

/// A missing decision is requested from one contact. While none comes, one more is asked from time
/// to time. A contact that lacks it requests it in turn, so it finds a way around any dead link.
void VerdictSender::choose_sources(const Verdict& verdict, Time now) {
  const bool has_stalled = now - fetched_at_ > kPeriodsForSource * pace_.period() + 4 * verdict.lag;
  for (std::size_t index = 0; index < verdict.fates.size(); ++index) {
    const StepFate& fate = verdict.fates[index];
    const auto any_contact = [&](bool Delivery::*flag) {
      return std::ranges::any_of(
          contacts_, [&](const auto& entry) { return entry.second.deliveries[index].*flag; });
    };
    if (!fate.is_missing() || !(fate.is_own || any_contact(&Delivery::is_requested))) continue;
    if (!has_stalled && any_contact(&Delivery::is_source)) continue;
    if (const std::optional<int> source = next_source(verdict, index)) {
      contacts_.at(*source).deliveries[index].is_source = true;
      fetched_at_ = now;
    }
  }
}

std::optional<int> VerdictSender::next_source(const Verdict& verdict, std::size_t index) {
  std::vector<int> nodes = {verdict.fates[index].holder, verdict.fates[index].teller};
  for (const auto& [node, contact] : contacts_) nodes.push_back(node);
  for (const int node : nodes) {
    const auto contact = contacts_.find(node);
    if (contact == contacts_.end() || contact->second.deliveries[index].is_source) continue;
    const Alarm::Summary& newest = contact->second.newest;
    const bool answers = contact->second.serial - contact->second.heard_with < kMostUnanswered;
    if (newest.serial != 0 && newest.is_last == 0 && answers) return node;
  }
  return std::nullopt;
}

void VerdictSender::flood(const Verdict& verdict, Time now, const Send& send) {
  std::vector<int> nodes;
  for (const auto& [node, contact] : contacts_) {
    if (takes_flood(verdict, node, now)) nodes.push_back(node);
  }
  if (nodes.empty()) return;
  ++floods_;
  // A full port drops the end of a flood, which must not be the same datagrams each time.
  const bool steps_go_first = random_.next() % 4 != 0;
  std::rotate(nodes.begin(), nodes.begin() + static_cast<int>(random_.next() % nodes.size()),
              nodes.end());
  const std::size_t room = pace_.is_choked() ? kChokedRoom : SIZE_MAX;
  const auto is_first = [&](int node) {
    // A contact reads no steps before it has the cause.
    return pace_.is_choked() ? !steps_go_first : contacts_.at(node).newest.serial == 0;
  };
  for (const int node : nodes) {
    if (is_first(node)) send_summary(verdict, node, false, send);
  }
  send_in_turn(verdict, nodes, Choice::due, room, send);
  // On a long path, word of a loss would come too late. Without a queue, a repeat delays nothing.
  if (is_distant_ && pace_.sees_no_queue()) {
    for (const int node : nodes) send_steps(verdict, node, Choice::earlier, send);
  }
  for (const int node : nodes) {
    if (!is_first(node)) send_summary(verdict, node, false, send);
  }
}

/// Floods for a dead node would hold up the others' on a slow link, where nobody could see why.
bool VerdictSender::takes_flood(const Verdict& verdict, int node, Time now) {
  Contact& contact = contacts_.at(node);
  const bool is_present = contact.has_spoken || verdict.state.members.test(node);
  const std::uint32_t window =
      repairs(verdict, contact) || pace_.is_choked() ? kMostUnansweredUnderLoss : kMostUnanswered;
  const bool is_answering = contact.serial - contact.newest.echo < (is_present ? window : 1);
  const bool is_current = contact.version_sent == verdict.version;
  const Duration gap =
      std::max(is_current && is_queued_ ? kQueuedFloodPeriod : kBeatPeriod, 3 * pace_.period());
  // The first echo tells a contact behind a queue that it is not cut off.
  // Near the deadline it is repeated, or the loss of two floods would let the contact settle alone.
  const bool owes_first_echo =
      contact.newest.serial != 0 && contact.echoes++ < (hurries_ ? kMostUnanswered : 1);
  if (!is_answering && !owes_first_echo && now - contact.sent < gap) return false;
  contact.sent = now;
  contact.version_sent = verdict.version;
  return true;
}

/// Whether to make up for losses with more datagrams. They would only lengthen a queue.
bool VerdictSender::repairs(const Verdict& verdict, const Contact& contact) const {
  return contact.is_lossy && !pace_.is_choked() && !is_queued_ && verdict.lag < kLongestGap;
}

/// Under random loss, one try in a round trip is too few. So steps go again before they are known
/// to be lost, at one pace for all contacts.
void VerdictSender::repair(const Verdict& verdict, Time now, const Send& send) {
  next_repair_ = std::max(next_repair_, now - FloodPace::kUsualPeriod);
  if (next_repair_ >= now) return;
  std::vector<int> nodes;
  for (const auto& [node, contact] : contacts_) {
    if (repairs(verdict, contact)) nodes.push_back(node);
  }
  const auto room = static_cast<std::size_t>((now - next_repair_) / kRepairTimePerByte);
  next_repair_ += send_in_turn(verdict, nodes, Choice::all, room, send) * kRepairTimePerByte;
}

/// Sends each of `nodes` a datagram in turn, until they have filled `room`.
std::size_t VerdictSender::send_in_turn(const Verdict& verdict, std::vector<int> nodes,
                                        Choice choice, std::size_t room, const Send& send) {
  std::ranges::sort(nodes);
  std::size_t total = 0;
  while (total < room && !nodes.empty()) {
    auto next = std::ranges::upper_bound(nodes, last_served_);
    if (next == nodes.end()) next = nodes.begin();
    const std::size_t bytes = send_steps(verdict, *next, choice, send);
    total += bytes;
    if (bytes == 0) {
      nodes.erase(next);
    } else {
      last_served_ = *next;
    }
  }
  return total;
}

/// What the contact is yet to be told of a step.
Alarm::Word VerdictSender::owed(const Verdict& verdict, int node, const Contact& contact,
                                std::size_t index) const {
  const StepFate& fate = verdict.fates[index];
  const Delivery& delivery = contact.deliveries[index];
  if (fate.decision && delivery.is_requested) return Word::decision;
  if (fate.is_missing() && delivery.is_source) return Word::request;
  if (contact.digest == verdict.state.digest) return Word::none;
  const bool is_member = verdict.state.members.test(node);
  // A node that only seems dead needs the steps in doubt, to follow the verdict: many once that
  // stands.
  const bool may_follow = fate.is_asked && (verdict.asked <= kFewSteps || verdict.stands());
  if (!is_member && !contact.has_spoken && !may_follow) return Word::none;
  if (!fate.decision) return fate.is_decided ? Word::decided : Word::question;
  // Nobody reads an outsider's requests, and nobody may sign the decision to leave unawares.
  const bool can_request =
      is_member && fate.decision->header.arguments.operation != Operation::leave;
  return pace_.is_choked() && verdict.fates.size() > kFewSteps && can_request ? Word::decided
                                                                              : Word::decision;
}

/// Sends one datagram at most.
std::size_t VerdictSender::send_steps(const Verdict& verdict, int node, Choice choice,
                                      const Send& send) {
  Contact& contact = contacts_.at(node);
  if (contact.newest.is_last != 0) return 0;
  const std::size_t count = verdict.fates.size();
  Unconfirmed datagram{contact.number + 1, {}};
  std::vector<std::byte> steps;
  bool is_news = false;
  for (std::size_t left = count; left > 0;
       --left, contact.next_step = (contact.next_step + 1) % count) {
    const std::size_t index = contact.next_step;
    const StepFate& fate = verdict.fates[index];
    Delivery& delivery = contact.deliveries[index];
    const Word word = owed(verdict, node, contact, index);
    if (word <= delivery.confirmed) continue;
    const bool is_new = word > delivery.sent;
    const bool is_lost = delivery.serial <= contact.newest.echo;
    const bool is_one_of_few = (fate.is_asked ? verdict.asked : count) <= kFewSteps &&
                               !pace_.is_choked() && delivery.flood != floods_;
    if (choice == Choice::due && !is_new && !is_lost && !is_one_of_few) continue;
    if (choice == Choice::earlier && delivery.flood == floods_) continue;
    if (choice == Choice::needed && (word != Word::decision || !fate.is_asked)) continue;

    const std::size_t before = steps.size();
    if (word == Word::decision) {
      Alarm::write(steps, *fate.decision);
    } else if (word == Word::question) {
      Alarm::write_question(steps, fate.id, fate.voted_after);
    } else {
      Alarm::write(steps, word, fate.id, fate.decision ? self_ : fate.holder);
    }
    if (before != 0 && Alarm::kNumberBytes + steps.size() > most_bytes_) {
      steps.resize(before);
      break;
    }
    is_news |= is_new;
    has_lost_steps_ |= !is_new && (is_lost || choice == Choice::all);
    delivery.sent = word;
    delivery.serial = contact.serial + 1;
    delivery.flood = floods_;
    datagram.steps.emplace_back(index, word);
  }
  if (steps.empty()) return 0;
  std::vector<std::byte> message;
  Alarm::write_number(message, ++contact.number, is_news);
  append(message, steps);
  send(node, message);
  contact.unconfirmed.push_back(std::move(datagram));
  return kHeaderBytes + message.size();
}

void VerdictSender::withdraw(const Verdict& verdict, const Send& send) {
  for (const auto& [node, contact] : contacts_) send_summary(verdict, node, true, send);
  // On a long path the receipts are still on their way, and nobody will be here to repair a loss.
  for (auto& [node, contact] : contacts_) {
    contact.deliveries.resize(verdict.fates.size());
    for (int left = contact.has_spoken ? kPartingDatagrams : 0; left > 0; --left)
      send_steps(verdict, node, Choice::needed, send);
    // A contact that gets no echo drops its unconfirmed decisions, which this node may have taken.
    const bool may_lack_echo = contact.newest.serial != 0 && contact.newest.is_last == 0 &&
                               contact.newest.echo <= contact.before_echo;
    for (int left = may_lack_echo ? kPartingDatagrams : 0; left > 0; --left)
      send_summary(verdict, node, true, send);
  }
}

void VerdictSender::send_summary(const Verdict& verdict, int node, bool is_last, const Send& send) {
  Contact& contact = contacts_.at(node);
  std::vector<std::byte> message;
  if (contact.newest.serial == 0) {
    Alarm::write(message, *verdict.cause);
    send(node, std::exchange(message, {}));
  }
  if (contact.receipts.newest != 0) Alarm::write(message, contact.receipts);
  Alarm::write(message,
               {++contact.serial, contact.newest.serial, verdict.progress, verdict.motion,
                to_ms(verdict.lag), to_ms(std::exchange(contact.queueing, {})),
                to_ms(pace_.slowest()), is_last, contact.is_lossy},
               verdict.state, nodes_);
  // An echo must show that the path takes the fragments of steps.
  if (contact.newest.echo == 0)
    message.resize(std::max(message.size(), kLastResortMtu - kHeaderBytes));
  send(node, message);
}

}  // namespace landfall
