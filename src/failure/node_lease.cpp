#include "failure/node_lease.hpp"

#include "failure/contacts.hpp"

namespace landfall {
namespace {

using Entry = Heartbeat::Entry;
/// A longer gap in the proofs of a node is an outage, and not a few heartbeats lost in a row.
constexpr Duration kLongestLoss = 7 * kBeatPeriod;
/// A contact's proof is at most about this old.
constexpr Duration kUsualAge = 5 * kBeatPeriod;
/// The same proof comes again and again, each time rounded differently.
constexpr Duration kRounding = 5 * Heartbeat::kAgeUnit;

}  // namespace

NodeLease::NodeLease(const Node& node, Time now)
    : node_(node),
      leavers_(node.status.leavers.parts(node.job.ranks)),
      clock_(node.status, now),
      vitals_(node, now),
      overload_(node, clock_),
      circle_(node.index, node.job.nodes),
      echo_(now),
      hops_(hops_to(node.index, node.job.nodes)),
      allowance_(node.job.join_limit - node.job.silence),
      hearing_(node.job.nodes),
      proofs_(node.job.nodes),
      marks_(node.job.nodes),
      in_touch_(node.job.nodes) {}

void NodeLease::look(Time now) {
  clock_.advance(now, vitals_.look(clock_, now, victim_heard_.has_value()));
  is_long_ = overload_.is_long() || (is_long_ && victim_heard_);
  const Slowness latest = overload_.is_distant()                 ? Slowness::distant
                          : overload_.long_queue() != Duration{} ? Slowness::queued
                                                                 : Slowness::none;
  slowness_ = victim_heard_ ? std::max(slowness_, latest) : latest;
  if (victim_heard_) queue_since_halt_ = std::max(queue_since_halt_, overload_.long_queue());
}

bool NodeLease::on_heartbeat(int sender, Bytes payload, const HeartbeatTrip& trip) {
  const std::optional<Heartbeat> heartbeat = Heartbeat::read(payload);
  if (sender == node_.index || sender < 0 || sender >= node_.job.nodes || !heartbeat) return false;
  const Heartbeat::Head& head = heartbeat->head;
  if (head.first + heartbeat->entries.size() / sizeof(Entry) > proofs_.size() + leavers_.size())
    return false;
  if (head.paused_rank < 0 || head.paused_rank >= node_.job.ranks) return false;

  clock_.merge(head.sent);
  overload_.merge(head.overload);
  circle_.on_heartbeat(sender, head.greets != 0, clock_.now());
  if (head.paused_until > pause_.until)
    pause_ = {head.paused_since, head.paused_until, head.paused_rank};
  overdue_vote_until_ =
      std::max(overdue_vote_until_, head.sent.job + head.overdue_vote * Heartbeat::kAgeUnit);
  if (head.missed_contact == node_.index + 1)
    in_touch_[sender].cut_until =
        std::max(in_touch_[sender].cut_until, head.sent.job + kLongestLoss);
  if (head.missed_contact != 0)
    dead_link_until_ = std::max(dead_link_until_, head.sent.job + kLongestLoss);
  merge_table(*heartbeat);
  renew_proof(sender, head.sign_of_life, head.marks);
  echoed_.advance(proofs_[node_.index], {});
  newest_ = std::max(newest_, head.sent.job);
  time_way_in();
  // Only others can time the way out, and their word of it may be older than the way in is long.
  outward_queue_ = std::max(outward_queue_, overload_.queue_in(head.overload, head.sent.job));
  if (head.is_unheard != 0 && std::ranges::count(askers_, sender) == 0) askers_.push_back(sender);
  // It counts as of when it was sent, so a late copy shows nothing about the link now.
  const Duration age = clock_.reading().wall - head.sent.wall;
  vitals_.on_heartbeat(clock_.local() - age);
  const bool is_distant =
      !trip.may_be_stray &&
      overload_.on_heartbeat(sender, head.sent.wall, age - trip.waited - trip.held,
                             head.hears_late != 0);
  if (is_distant) vitals_.on_heard(clock_.local() - trip.waited);
  if (head.is_hearing != 0 && head.has_halted == 0 && head.sent.job > hearing_[sender]) on_news();
  if (head.has_halted != 0 && !victim_heard_) {
    const Time since = halted_since_.try_emplace(sender, head.sent.job).first->second;
    if (head.sent.job - since >= kLongestLoss + queue()) halted_node_ = sender;
  }
  // One that was deaf so long ago may be back by now.
  if (head.is_hearing != 0 || is_distant)
    hearing_[sender] = std::max(hearing_[sender], head.sent.job);
  return true;
}

void NodeLease::renew_proof(int node, Time date, std::uint8_t marks) {
  if (date <= proofs_[node]) return;
  if (node != node_.index && date - proofs_[node] > kRounding) on_news();
  proofs_[node] = date;
  marks_[node] = marks;
}

void NodeLease::merge_table(const Heartbeat& heartbeat) {
  std::size_t index = heartbeat.head.first;
  for (Bytes rest = heartbeat.entries; const std::optional<Entry> entry = take<Entry>(rest);
       ++index) {
    if (std::cmp_equal(index, node_.index) && heartbeat.head.has_halted == 0)
      echo_.on_heard(heartbeat.date_of(*entry));
    if (index < proofs_.size()) {
      renew_proof(static_cast<int>(index), heartbeat.date_of(*entry),
                  *entry >> Heartbeat::kAgeBits);
    } else {
      leavers_[index - proofs_.size()] |= *entry;
    }
  }
}

void NodeLease::beat(bool is_undecided) {
  is_undecided_ = is_undecided;
  is_suspended_ = std::exchange(last_beat_, clock_.now()) == clock_.now();
  const bool has_late_arrivals = overload_.look(vitals_);
  if (has_late_arrivals) vitals_.on_heard(clock_.local());
  if (has_late_arrivals || !victim_heard_) time_way_in();
  for (int node = 0; node < node_.job.nodes; ++node) {
    InTouch& touch = in_touch_[node];
    if (proofs_[node] - touch.proof > kRounding) {
      touch.proof = proofs_[node];
      touch.renewed_at = clock_.now();
    }
    const Time heard = std::min(proofs_[node], proofs_[node_.index]);
    // A node behind a new queue takes itself for deaf, until it sees the queue.
    if (heard - std::exchange(touch.until, heard) > kLongestLoss + queue()) touch.since = heard;
    touch.answerable = std::min({heard, proofs_[node] - queue(), clock_.now() - 2 * queue()});
    // Lanes count their waits through a suspension, and the job's clock does not.
    if ((marks_[node] & Heartbeat::kBehind) != 0 || overload_.is_behind() || is_suspended_ ||
        is_silent(node))
      touch.since = clock_.now();
    node_.status.is_heard_promptly[node].store(clock_.now() - proofs_[node] <= kLongestLoss,
                                               std::memory_order_relaxed);
    node_.status.misses_no_vote[node].store((marks_[node] & Heartbeat::kUndecided) == 0,
                                            std::memory_order_relaxed);
  }
  if (overload_.is_overloaded()) last_overload_ = clock_.now();
  if (overload_.is_congested()) on_news();
  test_links();
  if (node_.status.sends_overdue_vote.exchange(false))
    overdue_vote_until_ = clock_.now() + node_.job.silence + queue();
  node_.status.holds_up_votes.store(has_slow_reader() || clock_.now() < overdue_vote_until_,
                                    std::memory_order_relaxed);
  find_missed_contacts();
  node_.status.is_at_standstill.store(overload_.is_at_standstill());
  circle_.review(clock_.now() - kLongestLoss - queue() - allowance_);
  const Duration echo_delay =
      queue() == Duration{} ? Duration{} : clock_.now() - proofs_[node_.index] - kLongestGap;
  outward_queue_ = std::max(queue(), std::min(outward_queue_, echo_delay));
  const Time oldest = std::ranges::min(proofs_);
  echoed_.forget_before(oldest);
  // The end of start-up makes up proofs, and an engine forgets nothing in its first 12 limits.
  if (oldest > Time(std::max(node_.job.join_limit, 10 * node_.job.silence)))
    passed_by_all_ = oldest;
  const Vitals::Pause pause = vitals_.longest_pause(clock_);
  // A rank that has died stands still too, and so seem all to an engine that has just woken.
  if (allowance_ == Duration{} && node_.status.ended_local.load() == 0 &&
      vitals_.last_stall() == Duration{} &&
      pause.until - pause.since > Limits(node_.job.silence).harmless)
    pause_ = pause;
  note_leaving_ranks();
}

void NodeLease::find_missed_contacts() {
  missed_contact_ = 0;
  for (const int contact : circle_.contacts()) {
    if (proofs_[contact] - circle_.heard_at(contact) <= kLongestGap || !should_answer(contact))
      continue;
    missed_contact_ = static_cast<std::uint16_t>(contact + 1);
    dead_link_until_ = in_touch_[contact].cut_until = clock_.now() + kLongestLoss;
  }
}

/// An overload spares the network most probes, and may drop the rest. So a wait that outlasts
/// it gets one silence limit of all its probes, and is judged when they have had time to return.
void NodeLease::test_links() {
  const Time now = clock_.now();
  const Duration silence = node_.job.silence;
  std::vector<bool> is_tested(node_.job.nodes);
  for (const Vitals::Wait& wait : vitals_.waits()) {
    InTouch& touch = in_touch_[wait.node];
    const bool is_due = touch.answerable - began(wait) >= 2 * silence + allowance_;
    if (is_due && !touch.is_tested_since(began(wait))) touch.tested_at = now;
    if (touch.is_tested_since(began(wait)) && now < touch.tested_at + silence)
      is_tested[wait.node] = true;
  }
  for (int node = 0; node < node_.job.nodes; ++node) {
    const bool is_spared = (overload_.is_overloaded() && !is_tested[node]) || is_silent(node);
    node_.status.is_spared[node].store(is_spared, std::memory_order_relaxed);
  }
}

/// Probes for a lost node would queue up ahead of this node's heartbeats, and arrive nowhere to
/// show it.
bool NodeLease::is_silent(int node) const {
  return clock_.now() - in_touch_[node].renewed_at > 2 * kLongestLoss + queue() + allowance_;
}

bool NodeLease::renew_sign_of_life() {
  if (victim_heard_) return false;
  const Time before = std::exchange(sign_of_life_, vitals_.sign_of_life(clock_));
  if (node_.job.nodes == 1) proofs_[0] = std::max(proofs_[0], sign_of_life_);
  if (node_.job.nodes != 1) echo_.on_sign(sign_of_life_, clock_);
  return sign_of_life_ - before > kUsualAge;
}

std::vector<std::vector<std::byte>> NodeLease::heartbeat(std::size_t most_bytes) const {
  std::vector<Entry> table;
  table.reserve(proofs_.size());
  for (int node = 0; node < node_.job.nodes; ++node) {
    table.push_back(Heartbeat::age_entry(clock_.now() - proofs_[node]) |
                    marks_[node] << Heartbeat::kAgeBits);
  }
  append_leaving_ranks(table);
  const auto marks = static_cast<std::uint8_t>((overload_.is_behind() ? Heartbeat::kBehind : 0) |
                                               (is_undecided_ ? Heartbeat::kUndecided : 0));
  const auto overdue_vote = static_cast<std::uint16_t>(std::clamp<std::int64_t>(
      (overdue_vote_until_ - clock_.now()) / Heartbeat::kAgeUnit, 0, UINT16_MAX));
  return Heartbeat::write(
      {clock_.reading(), sign_of_life_, overload_.news(), 0, vitals_.is_hearing(), is_unheard(),
       marks, victim_heard_.has_value(), overload_.hears_late(), circle_.greets(), pause_.since,
       pause_.until, pause_.rank, overdue_vote, missed_contact_},
      table, most_bytes);
}

/// For ranks that would wait for them in another team.
void NodeLease::note_leaving_ranks() {
  for (const LocalRank& local : node_.ranks) {
    if (local.queues->state.load() == RankState::leaving) node_.status.leavers.add_rank(local.rank);
  }
}

void NodeLease::append_leaving_ranks(std::vector<Entry>& table) const {
  const std::size_t ages = table.size();
  for (const auto& part : leavers_) table.push_back(part.load());
  while (table.size() > ages && table.back() == 0) table.pop_back();
}

void NodeLease::end_start_up() {
  echo_.vouch_for(clock_.local());
  const Time floor = std::min(clock_.now(), Time(std::exchange(allowance_, {})));
  for (Time& proof : proofs_) proof = std::max(proof, floor);
  newest_ = std::max(newest_, floor);
}

void NodeLease::halt(const Cause& cause) {
  end_start_up();
  const bool is_own_rank = cause.node == node_.index && cause.rank >= 0;
  victim_heard_ = is_own_rank ? sign_of_life_ : date_of_proof(cause.node);
  // The end of a dead link has a fresh proof, but somebody has already waited so long for it, and
  // then for its heartbeats.
  Time alarm = clock_.now();
  for (const auto& [node, since] : halted_since_) alarm = std::min(alarm, since - kBeatPeriod);
  if (*victim_heard_ > alarm - kLongestLoss) alarm -= 2 * kBeatPeriod;
  if (cause.code == Code::node_silent)
    victim_heard_ = std::min(*victim_heard_, alarm - node_.job.silence);
  // A rank that waited too long for a core has been vouched for, but was paused all that time.
  if (cause.code == Code::rank_silent)
    victim_heard_ = std::min(*victim_heard_, alarm - node_.job.silence + 2 * kBeatPeriod);
}

Duration NodeLease::oldest_age() const {
  return std::max(age(stalest()), age_of(victim_heard_.value_or(clock_.now())) + doubt());
}

Duration NodeLease::age(int node) const {
  return age_of(date_of_proof(node)) - (node == node_.index ? second_queue() : Duration{}) +
         doubt();
}

Time NodeLease::date_of_proof(int node) const {
  return proofs_[node] + (is_long_ ? std::max(hops_[node] - 1, 0) * queue() : Duration{});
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
  // What each of several suspensions has held back passes for a queue, and the next may come before
  // another beat.
  const bool is_explained = queue() != Duration{} && vitals_.since_own_outage() > kBeatPeriod;
  if (victim_heard_ || allowance_ != Duration{} || is_explained) return false;
  if (node_.job.nodes != 1 && !vitals_.is_hearing()) return vitals_.doubt() == doubt();
  return !is_suspended_ && age(node_.index) > kLongestLoss;
}

/// Any verdict waits for a node that was heard within the harmless time. One that has run ever
/// since it was heard needs no such proof, since it halts by itself when the others give it up.
Time NodeLease::votes_until() const {
  if (node_.job.nodes == 1 || allowance_ != Duration{}) return kNever;
  const Time heard = echo_.heard_at();
  return std::max(heard + Limits(node_.job.silence).harmless, vitals_.awake_until(heard));
}

bool NodeLease::has_slow_reader() const {
  const auto is_behind = [](std::uint8_t marks) { return (marks & Heartbeat::kBehind) != 0; };
  return overload_.is_behind() || std::ranges::any_of(marks_, is_behind);
}

bool NodeLease::may_hold_up_a_vote(bool port_overflows) const {
  std::uint8_t marks = 0;
  for (const std::uint8_t of_node : marks_) marks |= of_node;
  return (marks & Heartbeat::kUndecided) != 0 &&
         ((marks & Heartbeat::kBehind) != 0 || port_overflows || overload_.is_overloaded());
}

bool NodeLease::other_node_is_undecided() const {
  for (int node = 0; node < node_.job.nodes; ++node) {
    if (node != node_.index && (marks_[node] & Heartbeat::kUndecided) != 0) return true;
  }
  return false;
}

bool NodeLease::should_answer(int node) const {
  return !victim_heard_ && !overload_.is_congested() &&
         clock_.now() - in_touch_[node].renewed_at <= kLongestLoss;
}

bool NodeLease::misses_a_contact() const {
  return !is_suspended_ && std::ranges::any_of(circle_.contacts(), [&](int contact) {
    return age(contact) > kUsualAge;
  });
}

Duration NodeLease::age_while_heard(int node) const {
  const Duration hops = date_of_proof(node) - proofs_[node];
  return echoed_.since(proofs_[node]) - hops - queue() - overload_.unproven_queue() - allowance_;
}

std::optional<int> NodeLease::lost_in_start_up() const {
  if (allowance_ == Duration{} || vitals_.since_own_outage() < node_.job.silence)
    return std::nullopt;
  return circle_.lost_contact(clock_.now() - node_.job.silence - queue());
}

/// The socket of an engine that was paused may have dropped the newest heartbeats.
Duration NodeLease::time_alone() const {
  if (node_.job.nodes == 1) return {};
  return std::min(age_of(newest_), vitals_.since_own_outage() - queue()) -
         overload_.unproven_queue();
}

int NodeLease::stalest() const {
  int stalest = node_.index;
  Time oldest = proofs_[stalest] + second_queue();
  for (int node = 0; node < node_.job.nodes; ++node) {
    if (node == node_.index || date_of_proof(node) > oldest) continue;
    stalest = node;
    oldest = date_of_proof(node);
  }
  return stalest;
}

std::vector<int> NodeLease::in_touch_within(Duration time) const {
  std::vector<int> nodes;
  for (int node = 0; node < node_.job.nodes; ++node) {
    if (age_of(std::max(hearing_[node], proofs_[node])) < time) nodes.push_back(node);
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

/// The wait counts from when both ends were last in touch and reading.
Time NodeLease::began(const Vitals::Wait& wait) const {
  return std::max(in_touch_[wait.node].since, clock_.now() - wait.length);
}

bool NodeLease::shows_dead_link(const Vitals::Wait& wait, Duration limit) const {
  const InTouch& touch = in_touch_[wait.node];
  Time probed_since = std::max(began(wait), last_overload_);
  if (touch.is_tested_since(began(wait))) probed_since = std::min(probed_since, touch.tested_at);
  return touch.answerable - probed_since >= limit;
}

}  // namespace landfall
