#include "status/slow_links.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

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
constexpr std::size_t kMostPaths = 5;

struct Link {
  int from;
  LinkReport report;
};

/// The links of one rail. Rails may differ in speed by design, so each is judged alone.
class Rail {
 public:
  void add(int node, const LinkReport& link) {
    if (link.is_card()) {
      cards_[node] = link;
    } else if (link.peers != 0) {
      links_.push_back({node, link});
    }
  }

  void judge(int rail, std::span<const NodeNames> names, std::vector<Finding>& findings) {
    learn_the_usual();
    std::erase_if(links_, [&](const Link& link) { return !is_bad(link.report) || is_busy(link); });
    std::map<int, std::vector<LinkReport>> into;
    std::map<int, std::vector<LinkReport>> out_of;
    for (const auto& [from, link] : links_) {
      into[link.peer].push_back(link);
      out_of[from].push_back(link);
    }

    // A card is at fault if most of its links are. One bad link may be the fault of either end.
    std::set<int> named;
    for (const auto& [node, card] : cards_) {
      const std::size_t peers = std::min<std::size_t>(card.peers, cards_.size() - 1);
      const bool sends_badly = out_of[node].size() >= 2 && is_bad(card);
      const bool takes_badly = into[node].size() >= 2 && 2 * into[node].size() > peers;
      if (!sends_badly && !takes_badly) continue;
      named.insert(node);
      const std::string text = fmt::format(
          "card {} of {}: what it {} {}", name_card(names, node, rail), name_host(names, node),
          sends_badly ? "sends" : "receives", describe(sends_badly ? out_of[node] : into[node]));
      findings.push_back({Finding::Kind::card, node, text, -1, rail});
    }

    std::erase_if(links_, [&](const Link& link) {
      return named.contains(link.from) || named.contains(link.report.peer);
    });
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
  static double median_of(const std::vector<LinkReport>& links, float LinkReport::*field) {
    std::vector<double> values(links.size());
    std::ranges::transform(links, values.begin(), field);
    return median(values);
  }

  void learn_the_usual() {
    std::vector<LinkReport> used;
    for (const auto& [node, card] : cards_) {
      if (card.peers != 0) used.push_back(card);
    }
    for (const auto field :
         {&LinkReport::sent, &LinkReport::received, &LinkReport::wait, &LinkReport::loss})
      usual_.*field = static_cast<float>(median_of(used, field));
  }

  bool is_lossy(double loss) const {
    return loss > std::max<double>(kNotableLoss, kNotableFactor * usual_.loss);
  }
  bool is_bad(const LinkReport& link) const {
    return is_lossy(link.loss) ||
           link.wait > std::max<double>(kNotableWait, kNotableFactor * usual_.wait);
  }

  /// Or its other end has not answered, and so may be.
  bool is_busy(const Link& link) const {
    const auto from = cards_.find(link.from);
    const auto to = cards_.find(link.report.peer);
    return from == cards_.end() || to == cards_.end() ||
           from->second.sent > kBusyFactor * usual_.sent ||
           to->second.received > kBusyFactor * usual_.received;
  }

  std::string describe(const std::vector<LinkReport>& links) const {
    if (const double loss = median_of(links, &LinkReport::loss); is_lossy(loss)) {
      return fmt::format("is lost at a rate of {:.1f}% or more, against {:.1f}% elsewhere",
                         100 * loss, 100 * usual_.loss);
    }
    return fmt::format("waits {} in queues, against {} elsewhere",
                       format_seconds(median_of(links, &LinkReport::wait)),
                       format_seconds(usual_.wait));
  }

  std::map<int, LinkReport> cards_;  ///< By node.
  std::vector<Link> links_;
  LinkReport usual_;
};

}  // namespace

float trouble_of(const LinkReport& link) {
  return std::max(link.wait / kNotableWait, link.loss / kNotableLoss);
}

std::vector<Finding> find_slow_links(std::span<const NodeReport> nodes,
                                     std::span<const NodeNames> names) {
  std::map<int, Rail> rails;
  for (const NodeReport& node : nodes) {
    for (const LinkReport& link : node.links) rails[link.rail].add(node.head.node, link);
  }
  std::vector<Finding> findings;
  for (auto& [number, rail] : rails) rail.judge(number, names, findings);
  return findings;
}

}  // namespace landfall
