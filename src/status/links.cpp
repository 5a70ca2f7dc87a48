#include "status/links.hpp"

#include <cmath>
#include <numeric>

#include "base/median.hpp"
#include "status/slow_links.hpp"

namespace landfall {
namespace {

using Totals = LinkTotals<std::uint64_t>;

/// For each card. With all of them, the reports of a job would grow with the square of its nodes.
constexpr std::size_t kMostListed = 8;
/// Fewer timed bursts tell nothing about a link.
constexpr double kFewestTimed = 8;
constexpr float kLeastSpeed = 0.001F;
constexpr Duration kShortestOutage = std::chrono::seconds(2);

float upper_quartile(const Totals& totals, double timed) {
  double left = timed * 3 / 4;
  std::size_t index = 0;
  while (left > static_cast<double>(totals.waits[index]))
    left -= static_cast<double>(totals.waits[index++]);
  const double within = left / static_cast<double>(totals.waits[index]);
  const double units = index == 0 ? within : std::exp2(static_cast<double>(index) - 1 + within);
  return static_cast<float>(units) * in_seconds(Totals::kWaitUnit);
}

void fill(LinkReport& link, const Totals& totals, float window) {
  link.sent = static_cast<float>(totals.sent_bytes) / window;
  link.received = static_cast<float>(totals.received_bytes) / window;
  link.datagrams = static_cast<float>(totals.datagrams);
  link.lost = static_cast<float>(std::min(totals.lost, totals.datagrams));
  const auto timed = static_cast<double>(std::reduce(totals.waits.begin(), totals.waits.end()));
  if (timed < kFewestTimed) return;
  link.peers = 1;
  link.wait = upper_quartile(totals, timed);
  link.loss = std::max(link.lost - 3 * std::sqrt(link.lost), 0.0F) / link.datagrams;
}

LinkReport sum_up(std::int16_t rail, const std::vector<LinkReport>& links) {
  LinkReport card{.rail = rail};
  std::vector<double> waits;
  std::vector<double> losses;
  std::vector<double> slowness;
  for (const LinkReport& link : links) {
    card.peers += link.peers;
    card.sent += link.sent;
    card.received += link.received;
    card.datagrams += link.datagrams;
    card.lost += link.lost;
    if (link.refusal != 0) card.refusal = link.refusal;
    if (link.peers == 0) continue;
    slowness.push_back(-link.speed);
    if (!link.is_timed()) continue;
    waits.push_back(link.wait);
    losses.push_back(link.loss);
  }
  card.wait = static_cast<float>(median(waits));
  card.loss = static_cast<float>(median(losses));
  if (!slowness.empty()) card.speed = static_cast<float>(-median(slowness));
  return card;
}

/// Without what a terminal or JSON would take for something else.
std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](char c) { return c < ' ' || c > '~' || c == '"' || c == '\\'; }, '?');
  return name;
}

}  // namespace

LinkSample::LinkSample(const JobMap& job, Time start)
    : at_(start), totals_(job.rails, std::vector<Totals>(job.nodes)) {}

LinkSample::LinkSample(const JobMap& job, const NodeStatus& status, Time now)
    : LinkSample(job, now) {
  status_ = &status;
  for (int rail = 0; rail < job.rails; ++rail) {
    for (int node = 0; node < job.nodes; ++node) {
      totals_[rail][node].pair_with(status.link_counts[rail][node],
                                    [](std::uint64_t& own, const auto& shared) {
                                      own = shared.load(std::memory_order_relaxed);
                                    });
    }
  }
}

std::vector<LinkReport> LinkSample::since(const LinkSample& earlier, int asker) const {
  const float window = in_seconds(std::max(at_ - earlier.at_, Duration(1)));
  std::vector<std::vector<LinkReport>> rails(totals_.size());
  std::vector<float> most_sent(totals_.front().size());  // By node, on any rail that is in use.
  for (std::size_t rail = 0; rail < totals_.size(); ++rail) {
    for (std::size_t peer = 0; peer < totals_[rail].size(); ++peer) {
      Totals totals = totals_[rail][peer];
      totals.pair_with(earlier.totals_[rail][peer], [](auto& now, auto then) { now -= then; });
      if (totals.datagrams == 0 && status_->links[peer].rails[rail].state() == LinkState::up)
        continue;
      LinkReport link{static_cast<std::int16_t>(rail), static_cast<std::int16_t>(peer)};
      fill(link, totals, window);
      if (link.peers != 0) most_sent[peer] = std::max(most_sent[peer], link.sent);
      rails[rail].push_back(link);
    }
  }
  std::vector<LinkReport> listed;
  for (std::size_t rail = 0; rail < rails.size(); ++rail) {
    std::vector<LinkReport>& links = rails[rail];
    for (LinkReport& link : links) {
      const Link& health = status_->links[link.peer].rails[rail];
      link.refusal = health.refusal(earlier.at_);
      // Without data for that node, the transport does not learn that a link has recovered.
      if (most_sent[link.peer] == 0) continue;
      // Its verdict may be of the moment, so what the link has carried must bear it out.
      const bool is_down =
          health.state() == LinkState::down && at_ - health.changed_at() >= kShortestOutage;
      link.speed = is_down ? 0
                           : std::clamp(std::max(health.share(), link.sent / most_sent[link.peer]),
                                        kLeastSpeed, 1.0F);
      if (trouble_of(link) > 1) link.peers = 1;
    }
    listed.push_back(sum_up(static_cast<std::int16_t>(rail), links));
    std::ranges::stable_sort(links, std::greater(), trouble_of);
    for (std::size_t place = 0; place < links.size(); ++place) {
      if (place < kMostListed || links[place].peer == asker) listed.push_back(links[place]);
    }
  }
  return listed;
}

NodeNames names_of(const EngineConfig& config, int node) {
  NodeNames names;
  names.host = printable(config.hosts[node].data());
  for (int rail = 0; rail < config.job.rails; ++rail) {
    names.cards.push_back(printable(config.ends[node][rail].name.data()));
    names.addresses.push_back(config.ends[node][rail].ip.text());
  }
  return names;
}

}  // namespace landfall
