#include "transport/udp/connection.hpp"

namespace landfall {
namespace {

constexpr std::array<std::byte, kTrainBytes> kZeroes = {};

}  // namespace

/// Counts a full probe that arrives after several were lost. That happens again and again only in
/// an overload: a dead link delivers no probe, and a cut that heals delivers one such.
void Connection::count_full_probe(std::uint32_t count) {
  const auto missed = static_cast<std::int32_t>(count - probes_.full_received - 1);
  if (missed < 0) return;
  probes_.full_received = count;
  if (missed >= kTellingProbeLosses) socket_.counts.overruns.add();
}

bool Connection::is_needed() const {
  return outbox_.size() != needless_pieces_ || !accesses_.empty() || !block_queues_.empty() ||
         socket_.egress.is_at_standstill();
}

Stake Connection::stake() const {
  if (!socket_.stake_of) return Stake::needed;
  if (!accesses_.empty() || !block_queues_.empty() || socket_.egress.is_at_standstill())
    return Stake::needed;
  Stake highest = Stake::farewell;
  const auto is_needless = [&](const Piece& piece) {
    const bool is_signal = piece.kind == Kind::ask || piece.kind == Kind::notice;
    if ((is_signal || piece.queue != nullptr) &&
        socket_.handler.is_unawaited(piece.address.region)) {
      // Only the peer may wait for it, and its node would say so.
      highest = std::max(
          highest, socket_.egress.may_be_waiting(peer()) ? Stake::missed_vote : Stake::spent_vote);
      return true;
    }
    if (is_signal) return !socket_.handler.has_step(piece.address.region);
    if (piece.kind != Kind::message) return piece.kind == Kind::cancel;  // Its step is over.
    if (piece.need == LinkNeed::always)
      highest = std::max(highest, socket_.stake_of(peer(), piece.payload()));
    return highest != Stake::needed;
  };
  for (std::size_t i = 0; i < free_pieces_.size(); ++i) {
    if (!is_needless(free_pieces_[i])) return Stake::needed;
  }
  return outbox_.all_of(is_needless) ? highest : Stake::needed;
}

Duration Connection::silence_in_need(Duration inherited) const {
  const Duration whole = silence();
  if (whole == Duration{}) return whole;
  const Stake highest = stake();
  if (highest == Stake::missed_vote) return whole;
  if (highest == Stake::needed) return std::min(whole, socket_.now - excused_at_ + inherited);
  excused_at_ = socket_.now;
  return {};
}

Duration Connection::age_of_messages() const {
  Duration age{};
  outbox_.all_of([&](const Piece& piece) {
    if (piece.kind != Kind::message || piece.need != LinkNeed::always) return true;
    age = std::chrono::microseconds(stamp_of(socket_.now) - piece.address.source);
    return false;
  });
  return age;
}

/// The probe that is due, as far as the socket's budget allows.
Path::Probe Connection::take_probe() {
  Path& path = outbox_.path();
  const Time now = socket_.now;
  const Path::Probe probe = path.take_probe(now);
  if (probe == Path::Probe::none) return probe;
  ProbeBudget& budget = socket_.egress.probes();
  if (probe == Path::Probe::full) {
    const bool is_spared = socket_.egress.spares(peer());
    if (is_spared) {
      path.probe_calmly(now);
    } else if (socket_.egress.pacer().rate() != 0) {
      path.scatter_full_probe(now, socket_.egress.random().fraction());
    } else if (socket_.egress.loses_heartbeats(peer())) {
      path.probe_urgently(now);
    }
    if (!is_needed() || !budget.take_full(peer(), socket_.egress.node_of(peer()), now,
                                          path.full_probe_at(), stake())) {
      path.on_refused(now);
    } else if (!is_spared || budget.take_in_overload(now)) {
      return probe;
    }
  }
  return budget.take_small(now) ? Path::Probe::small : Path::Probe::none;
}

void Connection::probe_if_due() {
  const Path::Probe probe = take_probe();
  if (probe == Path::Probe::none) return;
  // In an overload every peer is long silent, and seeking would multiply the small datagrams.
  const bool seeks =
      probe == Path::Probe::full && routes_.has_spares() && !socket_.egress.spares(peer());
  send_probe(probe, routes_.for_probe(seeks, socket_.now), seeks ? kSeeksRoute | kHearsNothing : 0);
}

void Connection::on_black_hole(const BlackHole& hole) {
  socket_.egress.on_black_hole(peer(), hole, path().round_trip());
  outbox_.path().on_progress(socket_.now);  // The next try deserves a quick answer.
}

void Connection::ask_for_echo() {
  if (socket_.egress.probes().take_small(socket_.now)) send_small_probe();
}

void Connection::seek_route(std::uint8_t more_flags) {
  send_probe(Path::Probe::small, routes_.for_probe(true, socket_.now), kSeeksRoute | more_flags);
}

void Connection::send_small_probe() {
  const Route route = routes_.for_pieces(0, 0, socket_.now);
  send_probe(Path::Probe::small, {&route, 1});
}

void Connection::scout() {
  const bool were_queued =
      socket_.may_race && path().queueing() > kStandingQueue && socket_.egress.pacer().rate() == 0;
  const auto [trial, padding, routes] = routes_.scout(were_queued, socket_.races, socket_.now);
  if (routes.empty()) return;
  if (!trial) return send_probe(Path::Probe::small, routes);
  if (trial == RailBalancer::Trial::probe)
    return send_probe(Path::Probe::small, routes, kSeeksRoute | kHearsNothing);
  Header header{.kind = Kind::probe, .flags = kOnlyPads};
  if (trial == RailBalancer::Trial::last_padding) header.flags |= kEndsPut;
  header.feedback.set_route(routes[0]);
  // Equal pieces, or a short last one would pass a link that drops the others.
  const std::size_t size = std::min(padding, kZeroes.size());
  const std::size_t cut = std::min(size, socket_.egress.max_payload(peer()));
  socket_.egress.send_run(peer(), header, Bytes(kZeroes).first(size / cut * cut), cut);
}

/// A full probe is only as large as a datagram that every path must take.
void Connection::send_probe(Path::Probe probe, std::span<const Route> routes, std::uint8_t flags) {
  if (const auto hole = outbox_.take_suspected_hole()) on_black_hole(*hole);
  const bool full = probe == Path::Probe::full;
  // Among so many probes, random loss would soon take several in a row, and pass for an overload.
  if (full && !socket_.egress.loses_heartbeats(peer())) ++probes_.full_sent;
  announce();
  allowance_.on_demand_sent();
  Header header{.kind = Kind::probe,
                .number = ++probes_.sent,
                .address = {.offset = allowance_.demand(), .source = full ? probes_.full_sent : 0},
                .feedback = report()};
  const std::size_t size =
      full ? std::min(outbox_.largest_payload(), socket_.egress.sure_payload()) : 0;
  for (const Route route : routes) {
    // A spare flow gets a small one, so that it adds little to an overload.
    const bool is_full = full && route == routes_.on_rail(route.rail);
    header.flags = flags | (is_full ? kFullProbe : 0);
    header.feedback.set_route(route);
    socket_.egress.send(peer(), header, Bytes(kZeroes).first(is_full ? size : 0));
  }
}

}  // namespace landfall
