#include "status/slow_links.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>
#include <system_error>

#include "base/median.hpp"

namespace landfall {
namespace {

// journal/status.md has the measurements behind these.
constexpr float kNotableWait = 1e-3F;
constexpr float kNotableLoss = 0.01F;
/// How many times worse than the usual link a slow one is.
constexpr double kNotableFactor = 3;
/// A sound card that carries so many times what others do has a queue, and drops datagrams.
constexpr double kBusyFactor = 1.5;
/// A sender may lose its core for so long between stamping a datagram and sending it.
constexpr double kTimeSlices = 4e-3;
/// The share of their time for which the ranks of an unburdened machine wait for a core, at most.
constexpr float kMostStarved = 0.05F;
constexpr std::size_t kMostPaths = 5;

struct Edge {
  int from;
  LinkReport report;
};

/// The links of one rail. Rails may differ in speed by design, so each is judged alone.
class Rail {
 public:
  explicit Rail(bool trusts_short_waits) : trusts_short_waits_(trusts_short_waits) {}

  void add(int node, LinkReport link, bool trusts_speed) {
    if (link.is_card() && link.peers != 0) card_speeds_.push_back(link.speed);
    if (!trusts_speed && !link.is_down()) link.speed = 1;
    if (link.is_card()) {
      cards_[node] = link;
    } else if (link.peers != 0) {
      links_.push_back({node, link});
    }
  }

  void judge(int rail, std::span<const NodeNames> names, std::vector<Finding>& findings) {
    learn_the_usual();
    if (usual_.is_down()) {
      const int node = cards_.begin()->first;
      const std::string text =
          fmt::format("the network of card {} of {}: most of its paths are down",
                      name_card(names, node, rail), name_host(names, node));
      return findings.push_back({Finding::Kind::network, node, text, -1, rail});
    }
    std::erase_if(links_, [&](const Edge& link) { return !is_bad(link.report) || is_busy(link); });
    // The worst card comes first, since its links would also count against their other ends.
    while (const std::optional<Suspect> card = worst_card()) {
      const std::string text =
          fmt::format("card {} of {}: what it {} {}", name_card(names, card->node, rail),
                      name_host(names, card->node), card->is_sender ? "sends" : "receives",
                      describe(card->links));
      findings.push_back({Finding::Kind::card, card->node, text, -1, rail});
      std::erase_if(links_, [&](const Edge& link) {
        return link.from == card->node || link.report.peer == card->node;
      });
    }

    std::erase_if(links_, [&](const Edge& link) { return !stands_out_alone(link); });
    std::ranges::sort(links_, std::greater(), [](auto& link) { return trouble_of(link.report); });
    for (const auto& [from, link] : std::span(links_).first(std::min(links_.size(), kMostPaths))) {
      const std::string text = fmt::format(
          "the path from card {} of {} to card {} of {}: what it carries {}",
          name_card(names, from, rail), name_host(names, from), name_card(names, link.peer, rail),
          name_host(names, link.peer), describe({link}));
      findings.push_back({Finding::Kind::path, from, text, -1, rail, link.peer});
    }
  }

 private:
  /// A card's bad links in one direction.
  struct Suspect {
    int node = 0;
    bool is_sender = false;
    std::vector<LinkReport> links;
  };

  /// A card is at fault if most of its links are. One bad link may be the fault of either end.
  std::optional<Suspect> worst_card() const {
    std::map<std::pair<int, bool>, std::vector<LinkReport>, std::greater<>> by_end;
    std::map<int, std::size_t> bad_links;
    for (const auto& [from, link] : links_) {
      by_end[{from, true}].push_back(link);
      by_end[{link.peer, false}].push_back(link);
      ++bad_links[from];
      ++bad_links[link.peer];
    }
    std::optional<Suspect> worst;
    for (const auto& [end, links] : by_end) {
      const auto [node, is_sender] = end;
      if (links.size() < 2 || !cards_.contains(node)) continue;
      const LinkReport& card = cards_.at(node);
      // A sender lists only its worst links, but its median shows the rest.
      const bool are_most =
          is_sender ? is_bad(card)
                    : 2 * links.size() > std::min<std::size_t>(card.peers, cards_.size() - 1);
      if (are_most && (!worst || bad_links[node] > bad_links[worst->node]))
        worst = {node, is_sender, links};
    }
    return worst;
  }

  /// Whether a bad link is no matter of its own load, or of a queue that its whole card has.
  bool stands_out_alone(const Edge& edge) const {
    const LinkReport& link = edge.report;
    if (link.is_down() || is_lossy(link.loss)) return true;
    const LinkReport& card = cards_.at(edge.from);
    return queues(link.wait) && (card.peers == 1 || link.wait > kNotableFactor * card.wait) &&
           link.sent <= kBusyFactor * usual_sent_to_a_peer_;
  }

  static double median_of(const std::vector<LinkReport>& links, float LinkReport::*field) {
    std::vector<double> values(links.size());
    std::ranges::transform(links, values.begin(), field);
    return median(values);
  }

  void learn_the_usual() {
    std::vector<LinkReport> timed;
    for (const auto& [node, card] : cards_) {
      if (card.peers != 0 && card.is_timed()) timed.push_back(card);
    }
    for (const auto field :
         {&LinkReport::sent, &LinkReport::received, &LinkReport::wait, &LinkReport::loss})
      usual_.*field = static_cast<float>(median_of(timed, field));
    std::vector<LinkReport> links(links_.size());
    std::ranges::transform(links_, links.begin(), &Edge::report);
    usual_sent_to_a_peer_ = median_of(links, &LinkReport::sent);
    std::ranges::sort(card_speeds_);
    if (!card_speeds_.empty()) usual_.speed = card_speeds_[card_speeds_.size() / 2];
  }

  bool is_lossy(double loss) const {
    return loss > std::max<double>(kNotableLoss, kNotableFactor * usual_.loss);
  }
  bool lags(double speed) const { return kNotableFactor * speed < usual_.speed; }
  bool queues(double wait) const {
    const double limit = std::max<double>(kNotableWait, kNotableFactor * usual_.wait);
    return wait > (trusts_short_waits_ ? limit : limit + kTimeSlices);
  }
  bool is_bad(const LinkReport& link) const {
    return link.is_down() || lags(link.speed) || is_lossy(link.loss) || queues(link.wait);
  }

  /// Or its other end has not answered, and so may be.
  bool is_busy(const Edge& link) const {
    if (link.report.is_down()) return false;
    const auto from = cards_.find(link.from);
    const auto to = cards_.find(link.report.peer);
    return from == cards_.end() || to == cards_.end() ||
           from->second.sent > kBusyFactor * usual_.sent ||
           to->second.received > kBusyFactor * usual_.received;
  }

  std::string describe(const std::vector<LinkReport>& links) const {
    const double speed = median_of(links, &LinkReport::speed);
    if (speed == 0) {
      const int refusal = links.front().refusal;
      return refusal == 0 ? "does not arrive"
                          : "is refused: " + std::generic_category().message(refusal);
    }
    if (lags(speed)) {
      return fmt::format("moves at {:.0f}% of the speed of another card", std::ceil(100 * speed));
    }
    if (const double loss = median_of(links, &LinkReport::loss); is_lossy(loss)) {
      return fmt::format("is lost at a rate of {:.1f}% or more, against {:.1f}% elsewhere",
                         100 * loss, 100 * usual_.loss);
    }
    return fmt::format("waits {} in queues, against {} elsewhere",
                       format_seconds(median_of(links, &LinkReport::wait)),
                       format_seconds(usual_.wait));
  }

  std::map<int, LinkReport> cards_;  ///< By node.
  std::vector<Edge> links_;
  std::vector<float> card_speeds_;  ///< Also those that are not trusted.
  LinkReport usual_;
  double usual_sent_to_a_peer_ = 0;
  bool trusts_short_waits_;
};

/// Decides which of the transport's speeds are evidence, since it also gives sound links little.
class SpeedTrust {
 public:
  SpeedTrust(std::span<const NodeReport> nodes, bool lacks_cores) : lacks_cores_(lacks_cores) {
    const Tally slow = tally(nodes, is_slow);
    is_even_ = 5 * slow.most >= 4 * slow.all;
    find_clear_card(nodes);
    find_full_cards(nodes);
  }

  /// On machines that lack cores, the transport finds sound links slow all over the job. In an even
  /// job, one card is an end of nearly all the slow ones.
  bool is_even() const { return is_even_; }

  bool trusts(int node, const LinkReport& link) const {
    if (lacks_cores_ && !link.is_card() && is_prompt(link)) return false;
    const Card from{node, link.rail};
    return !full_cards_.contains(from) &&
           (is_even_ || clear_card_ == from || clear_card_ == Card{link.peer, link.rail});
  }

 private:
  using Card = std::pair<int, int>;  ///< Node and rail.

  struct Tally {
    int all = 0;
    int most = 0;  ///< So many end at `card`.
    Card card;
  };

  static bool is_slow(const LinkReport& link) {
    return !link.is_card() && !link.is_down() && kNotableFactor * link.speed < 1;
  }
  /// The little that a sound link gets arrives promptly.
  static bool is_prompt(const LinkReport& link) {
    return link.is_timed() && link.wait <= kNotableWait && link.loss <= kNotableLoss;
  }
  static bool is_slow_and_late(const LinkReport& link) { return is_slow(link) && !is_prompt(link); }

  static Tally tally(std::span<const NodeReport> nodes, bool (*counts)(const LinkReport&)) {
    std::map<Card, int> by_card;
    Tally sum;
    for (const NodeReport& node : nodes) {
      for (const LinkReport& link : node.links) {
        if (!counts(link)) continue;
        ++sum.all;
        for (const Card& end : {Card{node.head.node, link.rail}, Card{link.peer, link.rail}}) {
          if (++by_card[end] > sum.most) sum = {sum.all, by_card[end], end};
        }
      }
    }
    return sum;
  }

  /// A card stands out in an uneven job if it has a slow link that is not prompt for each other
  /// node, and few such links end elsewhere.
  void find_clear_card(std::span<const NodeReport> nodes) {
    const Tally late = tally(nodes, is_slow_and_late);
    if (late.most > 1 && late.most + 1 >= std::ssize(nodes) && 4 * late.most >= 3 * late.all)
      clear_card_ = late.card;
  }

  /// The cards of a slower network are full, and may give one peer all and another nothing. So
  /// their links' speeds count only if the whole card sends under half of the usual share.
  void find_full_cards(std::span<const NodeReport> nodes) {
    std::map<Card, double> shares;  // Of what the node's busiest card sends.
    std::map<int, std::vector<double>> by_rail;
    for (const NodeReport& node : nodes) {
      float most = 0;
      for (const LinkReport& link : node.links) most = std::max(most, link.sent);
      for (const LinkReport& link : node.links) {
        if (!link.is_card() || link.peers == 0 || most == 0) continue;
        shares[{node.head.node, link.rail}] = by_rail[link.rail].emplace_back(link.sent / most);
      }
    }
    for (const auto& [rail, all] : by_rail) {
      if (kBusyFactor * std::ranges::max(all) >= 1) continue;
      const double usual = median(all);
      for (const auto& [card, share] : shares) {
        if (card.second == rail && 2 * share >= usual) full_cards_.insert(card);
      }
    }
  }

  bool lacks_cores_;
  bool is_even_ = true;
  std::optional<Card> clear_card_;
  std::set<Card> full_cards_;
};

}  // namespace

float trouble_of(const LinkReport& link) {
  return std::max({link.wait / kNotableWait, link.loss / kNotableLoss,
                   1 / static_cast<float>(kNotableFactor * std::max(link.speed, 1e-6F))});
}

std::vector<Finding> find_slow_links(std::span<const NodeReport> nodes,
                                     std::span<const NodeNames> names) {
  const bool lacks_cores = std::ranges::any_of(nodes, [](const NodeReport& node) {
    return std::ranges::any_of(node.ranks, [](auto& rank) { return rank.starved > kMostStarved; });
  });
  const SpeedTrust speeds(nodes, lacks_cores);
  std::map<int, Rail> rails;
  for (const NodeReport& node : nodes) {
    for (const LinkReport& link : node.links) {
      Rail& rail = rails.try_emplace(link.rail, speeds.is_even() && !lacks_cores).first->second;
      rail.add(node.head.node, link, speeds.trusts(node.head.node, link));
    }
  }
  std::vector<Finding> findings;
  for (auto& [number, rail] : rails) rail.judge(number, names, findings);
  return findings;
}

}  // namespace landfall
