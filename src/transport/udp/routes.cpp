#include "transport/udp/routes.hpp"

namespace landfall {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// Fewer bytes wait for a card's latency, and not for its speed.
constexpr std::uint64_t kLeastDealt = 1024;
/// Routes of equal speed differ by less, even if only one of them has a full queue.
constexpr Duration kLeastPatience = milliseconds(50);
/// Where a tenth is lost each way, so many probes in a row get no answer once in 4,000 times.
constexpr int kTellingSilentProbes = 5;
/// Paths of equal load differ by chance, but not in so many races running.
constexpr int kTellingWins = 6;
/// With one of two paths dead, seven tries in eight then find the other.
constexpr int kSparesAtOnce = 3;
/// An echo gives its time only to the microsecond.
constexpr Duration kStampError = microseconds(1);
/// A race that has had no answer on the flow in use is given up after this.
constexpr Duration kLongestRace = std::chrono::seconds(1);
/// A link's delay is in shared memory, which not every small step should write to.
constexpr Duration kDelayPeriod = milliseconds(10);

bool is_same(Time echo, Time sent) {
  return echo + kStampError >= sent && echo - kStampError <= sent;
}

}  // namespace

Route Routes::deal(std::uint64_t bytes, std::uint64_t more, Time now) {
  const bool is_small = bytes < kLeastDealt;
  if (now != train_.at || (!is_small && train_.bytes + bytes > kTrainBytes)) {
    if (is_small) return on_rail(balancer_.preferred());
    Route route = on_rail(rails() == 1 ? 0 : balancer_.deal(bytes, more));
    if (const Rail& own = rails_[route.rail]; own.partner && own.partners_lead < 0)
      route.flow = *own.partner;
    train_ = {now, 0, route, now == train_.at ? train_.largest : 0};
  }
  train_.bytes += bytes;
  train_.largest = std::max(train_.largest, train_.bytes);
  if (Rail& own = rails_[train_.route.rail]; own.partner)
    own.partners_lead +=
        static_cast<std::int64_t>(bytes) * (train_.route.flow == own.flow ? -1 : 1);
  return train_.route;
}

void Routes::keep_to(Route route) {
  Rail& own = rails_[route.rail];
  own.flow = route.flow;
  own.partner.reset();
  own.partners_wins = own.unanswered = 0;
}

Route Routes::next_spare(int rail) {
  Rail& own = rails_[rail];
  do {
    own.spare = (own.spare + 1) % flows_;
  } while (own.spare == own.flow);
  return {static_cast<std::uint8_t>(rail), own.spare};
}

void Routes::add_spares(int rail, std::vector<Route>& routes) {
  for (int i = 0; i < std::min(kSparesAtOnce, flows_ - 1); ++i) routes.push_back(next_spare(rail));
}

/// A rank that is merely late gets no probe on a spare flow, which a firewall would have to track.
std::vector<Route> Routes::for_probe(bool is_long_silent, Time now) {
  std::vector<Route> routes;
  for (int rail = 0; rail < rails(); ++rail) {
    Rail& own = rails_[rail];
    if (own.unanswered++ == 0) own.first_asked = now;
    own.last_asked = now;
    routes.push_back(on_rail(rail));
    if (own.partner) routes.push_back({routes.back().rail, *own.partner});
  }
  for (int rail = 0; rail < rails() && is_long_silent; ++rail) add_spares(rail, routes);
  return routes;
}

/// A socket that has found a rail down tries it at once, since only its own flow may be dead.
std::optional<RailBalancer::Trial> Routes::take_trial(Time now) {
  if (rails() == 1) return std::nullopt;
  if (const std::optional<int> rail = std::exchange(failed_rail_, std::nullopt))
    return {{*rail, RailBalancer::Trial::probe}};
  return balancer_.take_trial(train_.at == now, now);
}

Routes::Scouting Routes::scout(bool were_queued, RaceBudget& budget, Time now) {
  Scouting scouting;
  if (const std::optional<RailBalancer::Trial> trial = take_trial(now)) {
    scouting = {trial->kind, train_.largest, {on_rail(trial->rail)}};
    if (trial->kind == RailBalancer::Trial::probe) add_spares(trial->rail, scouting.routes);
  } else if (were_queued && flows_ > 1 && !is_racing(now) && budget.take(now)) {
    const int raced = train_.route.rail;
    race_ = std::make_unique<Race>(Race{now, raced});
    // The flow in use goes first, so that no other wins where all share one queue.
    scouting.routes = {on_rail(raced)};
    while (std::ssize(scouting.routes) < flows_) scouting.routes.push_back(next_spare(raced));
  }
  return scouting;
}

void Routes::on_echo(const Echo& echo, Duration round_trip, Time now) {
  const int rail = echo.route.rail;
  Link& link = balancer_.link(rail);
  if (link.state() == LinkState::down) {
    balancer_.on_return(rail, echo.sent + 2 * kStampError, now);
    if (link.state() != LinkState::down && !uses(echo.route)) keep_to(echo.route);
  }
  find_silent_routes(echo, round_trip);
  const bool may_race = race_ && now - race_->began < kLongestRace;
  const bool is_due = now - rails_[rail].delay_shown_at > kDelayPeriod;
  if (!echo.way_out || (!is_due && !may_race)) return;
  const Duration queueing = balancer_.evidence().way_out.excess(*echo.way_out, now);
  if (is_due && echo.route == on_rail(rail)) {
    rails_[rail].delay_shown_at = now;
    link.on_delay(queueing);
  }
  if (may_race) judge_race(echo, queueing);
}

/// Silence counts against a route only once the peer has answered on another.
void Routes::find_silent_routes(const Echo& echo, Duration round_trip) {
  if (echo.route == on_rail(echo.route.rail)) rails_[echo.route.rail].unanswered = 0;
  for (int rail = 0; rail < rails(); ++rail) {
    Rail& own = rails_[rail];
    if (own.unanswered == 0 || echo.sent + kStampError < own.last_asked) continue;
    if (rail == echo.route.rail) {
      // Where both flows work, the one in use was asked and is answered first.
      if (is_same(echo.sent, own.last_asked) && !uses(echo.route)) keep_to(echo.route);
    } else if (own.unanswered >= kTellingSilentProbes &&
               own.last_asked - own.first_asked > kLeastPatience + 2 * round_trip) {
      if (balancer_.link(rail).on_failure(own.last_asked)) failed_rail_ = rail;
    }
  }
}

bool Routes::is_racing(Time now) const {
  if (!race_ || race_->is_judged || now - race_->began >= kLongestRace) return false;
  const Rail& own = rails_[race_->rail];
  return own.partner || !race_->queueing[own.flow];
}

/// A winner only becomes the partner. Flows that collide all see the same empty path, and would
/// collide there again if they moved.
void Routes::judge_race(const Echo& echo, Duration queueing) {
  Race& race = *race_;
  std::optional<Duration>& result = race.queueing[echo.route.flow];
  if (echo.route.rail != race.rail || echo.sent + kStampError < race.began || result) return;
  result = queueing;
  if (race.is_judged) return;
  const auto beats = [&](int flow, int other) {
    const std::optional<Duration> own = race.queueing[flow];
    const std::optional<Duration> longer = race.queueing[other];
    return own && longer && 2 * *own + kStandingQueue < *longer;
  };
  Rail& own = rails_[race.rail];
  if (!own.partner) {
    for (std::uint8_t flow = 0; flow < kMaxFlows && !own.partner; ++flow) {
      if (beats(flow, own.flow)) own.partner = flow;
    }
    race.is_judged = own.partner.has_value();
  } else if (const std::uint8_t partner = *own.partner;
             race.queueing[own.flow] && race.queueing[partner]) {
    race.is_judged = true;
    int& wins = own.partners_wins;
    wins = beats(partner, own.flow)   ? std::max(wins, 0) + 1
           : beats(own.flow, partner) ? std::min(wins, 0) - 1
                                      : 0;
    if (std::abs(wins) == kTellingWins) keep_to({echo.route.rail, wins > 0 ? partner : own.flow});
  }
}

Duration Routes::patience(Route route, Route other, Duration round_trip) const {
  // A probe on a spare flow may well pass a long queue.
  if (route.rail == other.rail && uses(route) && !uses(other)) return Duration::max();
  const Link& link = balancer_.link(route.rail);
  if (link.state() == LinkState::down) return {};
  return kLeastPatience + 2 * std::max(round_trip, std::min(link.delay(), kLongQueue));
}

void Routes::on_overtaken(Route route, Route other, Time sent, Time passed) {
  if (!uses(route)) return;
  if (route.rail == other.rail) return keep_to(other);
  if (balancer_.on_overtaken(route.rail, sent, passed)) failed_rail_ = route.rail;
}

}  // namespace landfall
