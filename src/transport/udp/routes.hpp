#pragma once

#include <memory>
#include <vector>

#include "transport/udp/rail_balancer.hpp"

namespace landfall {

/// Bounds how often one socket races its flows, since on a full link every race is in vain.
class RaceBudget {
 public:
  bool take(Time now) {
    if (now < next_ || paid_until_ > now + kBurst * kPeriod) return false;
    paid_until_ = std::max(paid_until_, now) + kPeriod;
    next_ = now + kLeastGap;
    return true;
  }

 private:
  static constexpr int kBurst = 32;
  static constexpr Duration kPeriod = std::chrono::milliseconds(500);
  static constexpr Duration kLeastGap = std::chrono::milliseconds(25);

  Time paid_until_;
  Time next_;
};

/// The routes from one socket to one peer, and their health. It chooses the route of each datagram,
/// and says where to send probes. It does no I/O. See journal/several-cards.md.
///
/// The state of a rail is shared by the node's sockets. On each rail a socket keeps to one flow,
/// until that falls silent. If another proves to have a much shorter queue, the two take turns.
class Routes {
 public:
  /// The peer has seen a datagram.
  struct Echo {
    Route route;
    Time sent;
    std::optional<std::uint32_t> way_out;  ///< See ShortestWay.
  };

  /// Probes that nothing waits for.
  struct Scouting {
    std::optional<RailBalancer::Trial::Kind> trial;  ///< Empty in a race.
    std::uint64_t padding = 0;                       ///< In bytes.
    std::vector<Route> routes;
  };

  Routes(RailBalancer& balancer, int flows) : balancer_(balancer), flows_(flows) {}

  int rails() const { return balancer_.rails(); }
  Route on_rail(int rail) const { return {static_cast<std::uint8_t>(rail), rails_[rail].flow}; }
  bool uses(Route route) const {
    return route == on_rail(route.rail) || route.flow == rails_[route.rail].partner;
  }
  bool has_one_route() const { return rails() == 1 && !rails_[0].partner; }
  bool has_spares() const { return flows_ > 1; }

  /// For new pieces of so many `bytes`, headers included. What fits one train gets one route.
  /// The socket has `more` to send after them.
  Route for_pieces(std::uint64_t bytes, std::uint64_t more, Time now) {
    return has_one_route() ? on_rail(0) : deal(bytes, more, now);
  }
  Route for_resend(Route lost_on) const {
    return on_rail(rails() == 1 ? 0 : balancer_.for_resend(lost_on.rail));
  }
  /// For an acknowledgment of what came by `echoed`.
  Route for_ack(Route echoed) const {
    return on_rail(balancer_.carries(echoed.rail) ? echoed.rail : balancer_.preferred());
  }
  /// For a probe to a peer that is overdue.
  std::vector<Route> for_probe(bool is_long_silent, Time now);
  /// Adds a few of the flows that `rail` does not use, and others the next time.
  void add_spares(int rail, std::vector<Route>& routes);
  /// Call after sending. It tries a rail that carries nothing. If the last pieces `were_queued`, it
  /// races the flows of their rail.
  Scouting scout(bool were_queued, RaceBudget& budget, Time now);

  void on_send(Route route, std::uint64_t bytes, std::uint32_t datagrams) {
    if (rails() != 1) balancer_.on_send(route.rail, bytes, datagrams);
  }
  /// They have arrived, or are lost.
  void on_gone(Route route, std::uint64_t bytes) {
    if (rails() != 1) balancer_.on_gone(route.rail, bytes);
  }
  void on_report(const SpeedReport& report, Time now) { balancer_.on_report(report, now); }
  void on_echo(const Echo& echo, Duration round_trip, Time now);
  /// A piece that left at `sent` is lost, though later ones on its route have arrived.
  /// False if its rail alone is to blame.
  bool on_loss(Route route, std::uint32_t bytes, Time sent, Time now) {
    return rails() == 1 || balancer_.on_loss(route.rail, bytes, sent, now);
  }
  void on_delivery(Route route, std::uint32_t bytes) {
    if (rails() != 1) balancer_.on_delivery(route.rail, bytes);
  }
  /// How far a datagram on `other` may overtake a piece on `route`, before that is sent again.
  Duration patience(Route route, Route other, Duration round_trip) const;
  /// One that left at `passed` has done so.
  void on_overtaken(Route route, Route other, Time sent, Time passed);

 private:
  struct Rail {
    std::uint8_t flow = 0;
    std::optional<std::uint8_t> partner;  ///< It takes every other train.
    std::int64_t partners_lead = 0;       ///< In bytes.
    int partners_wins = 0;                ///< Races in a row. Lost ones count negative.
    std::uint8_t spare = 0;               ///< The flow that was last tried in its place.
    int unanswered = 0;                   ///< Probes in a row, of which
    Time first_asked;                     ///< the first
    Time last_asked;                      ///< and the last left then.
    Time delay_shown_at;
  };

  /// One probe on each flow of a rail, all at once.
  struct Race {
    Time began;
    int rail = 0;
    std::array<std::optional<Duration>, kMaxFlows> queueing = {};
    bool is_judged = false;
  };

  Route deal(std::uint64_t bytes, std::uint64_t more, Time now);
  Route next_spare(int rail);
  std::optional<RailBalancer::Trial> take_trial(Time now);
  void find_silent_routes(const Echo& echo, Duration round_trip);
  bool is_racing(Time now) const;
  void judge_race(const Echo& echo, Duration queueing);
  void keep_to(Route route);

  RailBalancer& balancer_;
  int flows_;
  std::array<Rail, kMaxRails> rails_ = {};
  struct {
    Time at;
    std::uint64_t bytes = 0;
    Route route;
    std::uint64_t largest = 0;  ///< Of those that left then.
  } train_;                     ///< The last one.
  std::optional<int> failed_rail_;
  std::unique_ptr<Race> race_;
};

}  // namespace landfall
