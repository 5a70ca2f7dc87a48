#include "failure/node_lease.hpp"

#include "failure/contacts.hpp"

namespace landfall {
namespace {

using Entry = Heartbeat::Entry;
constexpr int kEntryBits = 16;
constexpr int kEntriesPerWord = 64 / kEntryBits;
/// A longer gap in the proofs of a node is an outage, and not a few heartbeats lost in a row.
constexpr Duration kLongestLoss = 7 * kBeatPeriod;
/// A contact's proof is at most about this old.
constexpr Duration kUsualAge = 5 * kBeatPeriod;

}  // namespace

NodeLease::NodeLease(const Node& node, Time now)
    : node_(node),
      clock_(node.status, now),
      vitals_(node, now),
      overload_(node, clock_),
      allowance_(node.job.join_limit - node.job.silence),
      proofs_(node.job.nodes),
      in_touch_(node.job.nodes) {
  for (const int contact : contacts_of(node.index, node.job.nodes)) contacts_[contact] = {};
}

void NodeLease::look(Time now) {
  clock_.advance(now, vitals_.look(clock_, now, victim_heard_.has_value()));
  if (victim_heard_) queue_since_halt_ = std::max(queue_since_halt_, overload_.long_queue());
}

bool NodeLease::on_heartbeat(int sender, Bytes payload) {
  const auto found = contacts_.find(sender);
  const std::optional<Heartbeat> heartbeat = Heartbeat::read(payload);
  if (found == contacts_.end() || !heartbeat) return false;
  const Heartbeat::Head& head = heartbeat->head;
  if (head.first + heartbeat->entries.size() / sizeof(Entry) >
      proofs_.size() + divide_up(node_.job.ranks, kEntryBits))
    return false;
  if (head.pause.rank < 0 || head.pause.rank >= node_.job.ranks) return false;

  clock_.merge(head.sent);
  overload_.merge(head.overload);
  if (head.pause.until > pause_.until) pause_ = head.pause;
  merge_table(*heartbeat);
  proofs_[sender] = std::max(proofs_[sender], head.sign_of_life);
  echoed_.advance(proofs_[node_.index], {});
  newest_ = std::max(newest_, head.sent.job);
  time_way_in();
  if (head.is_hearing != 0) found->second = std::max(found->second, head.sent.job);
  if (head.is_unheard != 0 && std::ranges::count(askers_, sender) == 0) askers_.push_back(sender);
  // It counts as of when it was sent, so a late copy shows nothing about the link now.
  vitals_.on_heartbeat(clock_.local() - (clock_.reading().wall - head.sent.wall));
  return true;
}

void NodeLease::merge_table(const Heartbeat& heartbeat) {
  std::size_t index = heartbeat.head.first;
  for (Bytes rest = heartbeat.entries; const std::optional<Entry> entry = take<Entry>(rest);
       ++index) {
    if (index < proofs_.size()) {
      heartbeat.merge(*entry, proofs_[index]);
    } else {
      const std::size_t first_rank = (index - proofs_.size()) * kEntryBits;
      node_.status.leaving[first_rank / 64] |= std::uint64_t{*entry} << first_rank % 64;
    }
  }
}

void NodeLease::beat() {
  is_suspended_ = std::exchange(last_beat_, clock_.now()) == clock_.now();
  const bool has_late_arrivals = overload_.look(vitals_);
  if (has_late_arrivals) vitals_.on_heard(clock_.local());
  if (has_late_arrivals || !victim_heard_) time_way_in();
  for (int node = 0; node < node_.job.nodes; ++node) {
    InTouch& touch = in_touch_[node];
    const Time heard = std::min(proofs_[node], proofs_[node_.index]);
    if (heard - std::exchange(touch.until, heard) > kLongestLoss) touch.since = heard;
    if (overload_.is_overloaded()) touch.since = clock_.now();
  }
  const Duration echo_delay =
      queue() == Duration{} ? Duration{} : clock_.now() - proofs_[node_.index] - kLongestGap;
  outward_queue_ = std::max(queue(), std::min(outward_queue_, echo_delay));
  echoed_.forget_before(proofs_[stalest()]);
  const Vitals::Pause pause = vitals_.longest_pause(clock_);
  // A rank that has died stands still too, and so seem all to an engine that has just woken.
  if (allowance_ == Duration{} && node_.status.ended_local.load() == 0 &&
      vitals_.last_stall() == Duration{} &&
      pause.until - pause.since > Limits(node_.job.silence).harmless)
    pause_ = pause;
  note_leaving_ranks();
}

bool NodeLease::renew_sign_of_life() {
  if (victim_heard_) return false;
  const Time before = std::exchange(sign_of_life_, vitals_.sign_of_life(clock_));
  if (node_.job.nodes == 1) proofs_[0] = std::max(proofs_[0], sign_of_life_);
  return sign_of_life_ - before > kUsualAge;
}

std::vector<std::vector<std::byte>> NodeLease::heartbeat(std::size_t most_bytes) const {
  std::vector<Entry> table;
  table.reserve(proofs_.size());
  for (const Time proof : proofs_) table.push_back(Heartbeat::age_entry(clock_.now() - proof));
  append_leaving_ranks(table);
  return Heartbeat::write({clock_.reading(), sign_of_life_, overload_.news(), 0,
                           vitals_.is_hearing(), is_unheard(), pause_},
                          table, most_bytes);
}

/// For ranks that would wait for them in another team.
void NodeLease::note_leaving_ranks() {
  for (const LocalRank& local : node_.ranks) {
    if (local.queues->state.load() != RankState::leaving) continue;
    node_.status.leaving[local.rank / 64] |= std::uint64_t{1} << local.rank % 64;
  }
}

void NodeLease::append_leaving_ranks(std::vector<Entry>& table) const {
  const auto& leaving = node_.status.leaving;
  const std::size_t ages = table.size();
  for (std::size_t entry = 0; entry < divide_up(node_.job.ranks, kEntryBits); ++entry) {
    table.push_back(static_cast<Entry>(leaving[entry / kEntriesPerWord].load() >>
                                       entry % kEntriesPerWord * kEntryBits));
  }
  while (table.size() > ages && table.back() == 0) table.pop_back();
}

void NodeLease::end_start_up() {
  const Time floor = std::min(clock_.now(), Time(std::exchange(allowance_, {})));
  for (Time& proof : proofs_) proof = std::max(proof, floor);
  newest_ = std::max(newest_, floor);
}

void NodeLease::halt(const Cause& cause) {
  end_start_up();
  const bool is_own_rank = cause.node == node_.index && cause.rank >= 0;
  victim_heard_ = is_own_rank ? sign_of_life_ : proofs_[cause.node];
}

Duration NodeLease::oldest_age() const {
  return std::max(age(stalest()), age_of(victim_heard_.value_or(clock_.now())) + doubt());
}

Duration NodeLease::age(int node) const {
  return age_of(proofs_[node]) - (node == node_.index ? second_queue() : Duration{}) + doubt();
}

/// What the echo may have waited beyond queue().
Duration NodeLease::second_queue() const {
  return std::max(outward_queue_ - queue(), Duration{}) + inward_queue_;
}

/// After the halt only an arrival counts, since the others fall silent when they have their
/// verdict.
void NodeLease::time_way_in() {
  inward_queue_ = std::clamp(clock_.now() - newest_, Duration{}, queue());
}

/// Counting more could end a job that was suspended, and cut off for a harmless time afterwards.
Duration NodeLease::doubt() const {
  return std::min(vitals_.doubt(), Limits(node_.job.silence).harmless);
}

bool NodeLease::is_unheard() const {
  if (victim_heard_ || allowance_ != Duration{} || queue() != Duration{}) return false;
  if (node_.job.nodes != 1 && !vitals_.is_hearing()) return vitals_.doubt() == doubt();
  return !is_suspended_ && age(node_.index) > kLongestLoss;
}

bool NodeLease::misses_a_contact() const {
  return !is_suspended_ && std::ranges::any_of(contacts_, [&](const auto& contact) {
    return age(contact.first) > kUsualAge;
  });
}

Duration NodeLease::age_while_heard(int node) const {
  return echoed_.since(proofs_[node]) - queue() - overload_.unproven_queue() - allowance_;
}

/// The socket of an engine that was paused may have dropped the newest heartbeats.
Duration NodeLease::time_alone() const {
  if (node_.job.nodes == 1) return {};
  return std::min(age_of(newest_), vitals_.since_own_outage() - queue());
}

int NodeLease::stalest() const {
  int stalest = node_.index;
  Time oldest = proofs_[stalest] + second_queue();
  for (int node = 0; node < node_.job.nodes; ++node) {
    if (node == node_.index || proofs_[node] > oldest) continue;
    stalest = node;
    oldest = proofs_[node];
  }
  return stalest;
}

std::vector<int> NodeLease::in_touch_within(Duration time) const {
  std::vector<int> nodes;
  for (const auto& [node, in_touch_at] : contacts_) {
    if (age_of(in_touch_at) < time) nodes.push_back(node);
  }
  return nodes;
}

std::optional<Vitals::Pause> NodeLease::pause_behind(int node) const {
  const JobClock::Reading now = clock_.reading();
  // What the job's clock did not count was a suspension.
  const Time since = std::max(pause_.since, now.counting_since);
  if (node_.job.places[pause_.rank].node != node ||
      pause_.until - since <= Limits(node_.job.silence).harmless ||
      now.job - proofs_[node] < now.wall - since - kLongestGap)
    return std::nullopt;
  return pause_;
}

Duration NodeLease::unexplained(const Vitals::Wait& wait) const {
  const InTouch& touch = in_touch_[wait.node];
  return touch.until - std::max(touch.since, clock_.now() - wait.length) - 2 * queue();
}

}  // namespace landfall
