#include "cards.hpp"

namespace landfall::sim {
namespace {

/// A card drops what would wait longer.
constexpr Duration kLongestQueue = 2s;

}  // namespace

Cards::Cards(Stage& stage)
    : stage_(stage),
      cards_(stage.scenario.nodes),
      began_(stage.scenario.card_troubles.size(), kNever) {}

bool Cards::is_active(std::size_t trouble) {
  const CardTrouble& what = stage_.scenario.card_troubles[trouble];
  if (pieces_ < what.after_pieces) return false;
  began_[trouble] = std::min(began_[trouble], stage_.now());
  const Duration age = stage_.now() - began_[trouble];
  return (what.period == Duration{} ? age : age % what.period) < what.length;
}

std::optional<Time> Cards::pass(int from, int to, int thread, const Outgoing& datagram, Time time) {
  const Scenario& scenario = stage_.scenario;
  const auto [rail, flow] = datagram.route;
  if (rail >= scenario.rails)
    throw Violation("a datagram takes rail {}, which the job lacks", rail);
  const std::size_t bytes = datagram.size() + scenario.header_bytes();
  pieces_ += datagram.header.kind < Kind::ack ? 1 : 0;
  if (datagram.header.kind == Kind::put) untroubled_bytes_[rail] += bytes;

  std::uint64_t rate_out = scenario.card_rates[rail];
  std::uint64_t rate_in = scenario.is_bonded ? rate_out / 2 : rate_out;
  const std::uint64_t sockets =
      hash_of(scenario.script_seed, datagram.header.sender, datagram.peer, thread);
  for (std::size_t i = 0; i < began_.size(); ++i) {
    const CardTrouble& trouble = scenario.card_troubles[i];
    if (!is_active(i)) continue;
    untroubled_bytes_ = {};
    const bool hits_out = trouble.hits_out && trouble.node == from;
    const bool hits_in = trouble.hits_in && trouble.node == to;
    if (trouble.rail != rail || (!hits_out && !hits_in)) continue;
    // Which of its flows take a path is up to each pair of sockets, but not how many.
    if ((sockets + flow) % trouble.paths != 0) continue;
    if (std::cmp_greater(bytes, trouble.mtu) || stage_.dice.chance(trouble.loss))
      return std::nullopt;
    if (trouble.rate != 0) (hits_out ? rate_out : rate_in) = trouble.rate;
  }
  Time& out = cards_[from][rail].out;
  Time& in = cards_[to][rail].in[scenario.is_bonded ? hash_of(sockets, flow) % 2 : 0];
  for (const auto& [busy_until, rate] : {std::pair(&out, rate_out), std::pair(&in, rate_in)}) {
    if (*busy_until > time + kLongestQueue) return std::nullopt;
    if (rate != 0)
      *busy_until = std::max(*busy_until, time) + Duration(bytes * 8'000'000'000 / rate);
  }
  return std::max({time, out, in});
}

}  // namespace landfall::sim
