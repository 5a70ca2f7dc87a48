#include "status/self_check.hpp"

#include <utility>

#include "base/median.hpp"
#include "status/causes.hpp"
#include "status/slow_links.hpp"
#include "status/slow_machines.hpp"

namespace landfall {
namespace {

constexpr std::size_t kMostPeers = 8;
/// The looks of two nodes are not in step, and a complaint may be lost.
constexpr int kLooksForAComplaint = 2;
/// Where every rank waits less, a better network would gain little.
constexpr float kNotableWaiting = 0.2F;

bool depends_on_network(const NodeReport& node) {
  return node.head.may_wait_elsewhere != 0 ||
         std::ranges::all_of(node.ranks, [](auto& rank) { return rank.waiting > kNotableWaiting; });
}

}  // namespace

SelfCheck::Errands SelfCheck::look(const NodeReport& own) {
  ++looks_;
  std::erase_if(complaints_,
                [&](auto& each) { return looks_ - each.second > kLooksForAComplaint; });
  Errands errands;
  // A processor that is slow from the start shows only beside another.
  bool is_amiss =
      !usual_loop_time_ || may_be_slow_machine(own, *usual_loop_time_) || !complaints_.empty();
  // Each card is followed by its links, the worst first.
  for (std::size_t index = 0; index + 1 < own.links.size(); ++index) {
    const LinkReport& card = own.links[index];
    const LinkReport& worst = own.links[index + 1];
    if (!card.is_card() || worst.is_card()) continue;
    is_amiss |= trouble_of(card) > 1;
    if (trouble_of(worst) > std::max(1.0F, 2 * trouble_of(card)))
      errands.complain_to.push_back(worst.peer);
  }
  if (is_amiss) {
    errands.ask = choose_peers(own);
  } else {
    acquit();
  }
  return errands;
}

/// Those that it exchanges data with come first, since only they can judge its card.
std::vector<int> SelfCheck::choose_peers(const NodeReport& own) const {
  std::vector<int> peers;
  const auto add = [&](int node) {
    if (peers.size() < kMostPeers && std::ranges::count(peers, node) == 0) peers.push_back(node);
  };
  for (const LinkReport& link : own.links) {
    if (!link.is_card() && link.peers != 0) add(link.peer);
  }
  for (int distance = 1; distance < nodes_; ++distance) add((own.head.node + distance) % nodes_);
  return peers;
}

std::optional<std::string> SelfCheck::compare(std::span<const NodeReport> reports,
                                              std::span<const NodeNames> names) {
  if (reports.size() < 2) return std::nullopt;
  std::vector<double> loop_times;
  for (const NodeReport& other : reports.subspan(1)) loop_times.push_back(other.head.loop_time);
  usual_loop_time_ = median(loop_times);

  const NodeReport& own = reports.front();
  std::vector<Finding> findings = find_causes({own.head.window, reports, names});
  std::erase_if(findings, [&](const Finding& finding) {
    return finding.node != own.head.node || finding.kind > Finding::Kind::card;
  });
  if (findings.empty()) {
    acquit();
    return std::nullopt;
  }
  sound_looks_ = 0;
  if (++slow_looks_ < kLooksToConvict) return std::nullopt;
  // While it has a sound card, that takes the load of the others.
  const bool has_sound_card =
      std::ssize(findings) < std::ranges::count_if(own.links, &LinkReport::is_card);
  const bool should_move =
      findings[0].kind == Finding::Kind::machine || (!has_sound_card && depends_on_network(own));
  reason_to_move_ = should_move ? std::optional(findings[0].text) : std::nullopt;
  if (std::exchange(has_told_, true)) return std::nullopt;
  const bool is_whole = findings[0].kind == Finding::Kind::machine || !has_sound_card;
  return (is_whole ? "a machine stays slow: " : "one of a machine's cards stays slow or down: ") +
         findings[0].text;
}

void SelfCheck::acquit() {
  reason_to_move_.reset();
  // A machine near the limit passes a single look by chance.
  if (++sound_looks_ > 1) slow_looks_ = 0;
  if (sound_looks_ >= kLooksToConvict) has_told_ = false;
}

}  // namespace landfall
