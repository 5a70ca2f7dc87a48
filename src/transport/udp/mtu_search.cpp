#include "transport/udp/mtu_search.hpp"

#include <utility>

namespace landfall {
namespace {

/// Where a tenth is lost, one piece in a hundred million is lost so often.
constexpr int kHopelessLosses = 8;
/// There, one piece is lost in so many rounds of resends once in 100,000 times,
constexpr int kTellingRounds = 5;
/// and many pieces are all lost less often than that, even in fewer rounds.
constexpr int kManyPieces = 8;
constexpr int kTellingRoundsOfMany = 2;
/// With slower rounds, a guess could expire before its own losses had judged it.
constexpr Duration kSlowRound = std::chrono::milliseconds(400);

/// What most paths carry that drop jumbo frames.
constexpr int kEthernetMtu = 1500;
/// Five rounds of resends, with their back-off, then fit in the shortest life of a guess.
constexpr Duration kQuickRoundTrip = std::chrono::milliseconds(2);
/// The least life of a guess that is costly to make again.
constexpr Duration kCostlyGuess = std::chrono::seconds(4);
/// Finding a limit again takes at most this part of a job's time.
constexpr int kWastedPart = 4;

}  // namespace

void BlackHoleDetector::on_loss(std::size_t payload, int times, bool was_resent, Time sent,
                                Time now) {
  ++streak_.pieces;
  hopeless_pieces_ += times == kHopelessLosses ? 1 : 0;
  const Duration round = now - sent;
  if (round < kSlowRound || payload <= kSmallPayload) return;
  // One slow round alone may have been a cut or a pause.
  if (times == kHopelessLosses || (was_resent && sent >= streak_.first_slow_loss))
    streak_.wasted = round * std::max(times, 2);
  streak_.first_slow_loss = std::min(streak_.first_slow_loss, now);
}

bool BlackHoleDetector::suspects(bool is_paced) const {
  if (is_paced) return streak_.pieces != 0;
  return streak_.rounds >= (streak_.pieces >= kManyPieces ? kTellingRoundsOfMany : kTellingRounds);
}

BlackHole BlackHoleDetector::take_suspected() {
  hopeless_pieces_ = 0;
  const Streak streak = std::exchange(streak_, {});
  return {largest_payload_, streak.pieces > streak.rounds + 1, streak.wasted};
}

BlackHole BlackHoleDetector::take_sure() {
  const bool are_several = hopeless_pieces_ > 1;
  BlackHole hole = take_suspected();
  if (hole.wasted == Duration{}) hole.were_many = are_several;
  return hole;
}

void MtuSearch::on_icmp(int node, int path_mtu, Time now) {
  const int mtu = std::max(path_mtu, kLeastRouteMtu);
  if (mtu < limit(node, now).mtu) limits_.learn(node, mtu, now);
}

void MtuSearch::on_refusal(int node, int bytes, bool was_train, int route_mtu, Time now) {
  if (route_mtu < bytes) {
    limits_.learn(node, std::max(route_mtu, kLeastRouteMtu), now);
  } else if (const Limit known = limit(node, now); was_train && known.takes_trains) {
    limits_.guess(node, {known.mtu, false}, now);
  }
}

void MtuSearch::on_black_hole(int node, const BlackHole& hole, Duration round_trip, Time now,
                              const Pacer& pacer) {
  Limit path = limit(node, now, pacer);
  const bool is_paced = pacer.rate() != 0;
  const int lost = std::min(
      path.mtu, static_cast<int>(hole.largest_payload + sizeof(Header) + kIpAndUdpHeaders) +
                    extra_header_bytes(job_));
  if (is_paced || hole.wasted != Duration{}) {
    path = safest(path);  // There is no time to try each step, and no speed to lose.
  } else if (path.takes_trains && (hole.were_many || lost == path.mtu) &&
             2 * lost <= static_cast<int>(kTrainBytes)) {
    path.takes_trains = false;
  } else if (lost > kSmallestMtu) {
    path = {lost > kEthernetMtu ? kEthernetMtu : kSmallestMtu, true};
  } else {
    return;
  }
  const bool is_costly = round_trip > kQuickRoundTrip || path.mtu < job_.mtu || is_paced;
  limits_.guess(node, path, now,
                std::max(is_costly ? kCostlyGuess : Duration{}, kWastedPart * hole.wasted));
}

}  // namespace landfall
