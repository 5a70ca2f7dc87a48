#include "runtime/progress.hpp"

#include "base/copy.hpp"

namespace landfall {
namespace {

/// A rank that is in no step still answers its peers and looks at its background steps: with each
/// beat of its progress thread, and at most this often when it calls.
constexpr Duration kTendingPeriod = std::chrono::milliseconds(5);

void show(const Step& step, const Membership& team, Time now, OpenStep& shown) {
  const StepId& id = step.vote().id;
  shown.context.store(id.context, std::memory_order_relaxed);
  shown.number.store(id.step, std::memory_order_relaxed);
  shown.since.store(step.started_at(), std::memory_order_relaxed);
  shown.operation.store(static_cast<std::uint8_t>(step.vote().arguments.operation),
                        std::memory_order_relaxed);
  shown.all_entered.store(step.knows_all_entered(), std::memory_order_relaxed);
  if (now - step.started_at() < OpenStep::kLasting || shown.members_of.load() == id.context) return;
  shown.members_of.store(0);
  for (auto& word : shown.members) word.store(0);
  for (const int rank : team.members()) shown.members[rank / 64] |= std::uint64_t{1} << rank % 64;
  shown.members_of.store(id.context);
}

void show_open_steps(const Steps& steps, Time now, RankActivity& activity) {
  std::uint32_t count = 0;
  steps.visit_active([&](const Step& step, const Membership& team) {
    if (step.state() < Step::State::entered) return true;
    if (count < activity.open.size()) show(step, team, now, activity.open[count]);
    return ++count <= activity.open.size();
  });
  activity.open_count.store(count, std::memory_order_release);
}

/// 0 unless all are votes, and each takes a send of its own.
std::ptrdiff_t count_lone_votes(std::span<const Outgoing> datagrams) {
  const auto is_vote = [](const Outgoing& each) { return each.header.kind == Kind::message; };
  const bool are_lone =
      std::ranges::all_of(datagrams, is_vote) &&
      std::ranges::adjacent_find(datagrams, {}, &Outgoing::peer) == datagrams.end();
  return are_lone ? std::ssize(datagrams) : 0;
}

}  // namespace

Progress::Progress(const Node& node, int local, NodeMemory& memory, Config config)
    : node_(node),
      queues_(*node.ranks[local].queues),
      config_(std::move(config)),
      one_sided_(node, local, memory, config_.staging_bytes),
      orders_(node, local),
      endpoint_(node, queues_.counts, config_.uplink,
                {node.ranks[local].rank, kRankSocket, config_.first_number, nullptr,
                 [this](int peer, Bytes message) { return steps_.receive(peer, message); },
                 [this](int peer, Bytes message) { return steps_.stake_of(peer, message); }}),
      steps_({node, local, memory, endpoint_, orders_, config_.streaming_bytes,
              [this](std::uint64_t mark) { return one_sided_.is_all_flushed(mark); }, config_.log}),
      halos_({node, local, memory, endpoint_}) {}

bool Progress::begin(Time now) {
  if (const std::ptrdiff_t votes = std::exchange(votes_sent_, 0))
    node_.status.send_time.keep_least((now - now_) / votes);
  now_ = now;
  one_sided_.reap();
  reads_socket_ = false;
  if (node_.has_halted()) {
    endpoint_.retire();
    steps_.settle();
    has_halted_ = reads_socket_ = true;
    return false;
  }
  const bool is_due = has_unread_ || now >= std::min(next_tending_, endpoint_.deadline());
  if (!is_due && !has_work()) return false;
  reads_socket_ = is_due || awaits_datagrams();
  endpoint_.begin(now);
  steps_.prepare(now);
  halos_.prepare();
  return true;
}

void Progress::receive(Bytes bytes, Duration waited) {
  if (has_halted_) return endpoint_.measure(bytes, now_ - waited);
  endpoint_.receive(bytes, waited);
}

bool Progress::advance() {
  finish_streaming();
  if (now_ >= next_tending_) tend();
  const bool worked = steps_.advance(now_);
  orders_.flush(now_);
  return endpoint_.finish() || worked;
}

void Progress::tend() {
  next_tending_ = now_ + kTendingPeriod;
  steps_.tend(now_);
  halos_.tend();
  queues_.halo_wait.store(halos_.longest_wait(now_), std::memory_order_relaxed);
  show_open_steps(steps_, now_, queues_.activity);
  PathSilence silence;
  if (const Unanswered wait = endpoint_.longest_wait(); wait.since != Time{})
    silence.keep_longer(now_ - wait.since, wait.node);
  queues_.longest_silence.store(silence);
  endpoint_.show_delays();
}

/// A neighbour whose call has failed may have reused its buffer before these were sealed.
std::span<const Outgoing> Progress::pending() {
  if (node_.has_halted()) endpoint_.egress().clear();
  votes_sent_ = count_lone_votes(endpoint_.egress().pending());
  return endpoint_.egress().pending();
}

bool Progress::finish() {
  endpoint_.egress().clear();
  const bool has_copied = steps_.copy();
  return halos_.finish() || has_copied;
}

Time Progress::deadline() const {
  return node_.has_halted() ? kNever : std::min(endpoint_.deadline(), steps_.deadline());
}

}  // namespace landfall
