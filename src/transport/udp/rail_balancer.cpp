#include "transport/udp/rail_balancer.hpp"

#include <cmath>
#include <numeric>

namespace landfall {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

/// A stamp is that of its pass, which takes about this long. Shorter delays say nothing of a link.
constexpr Duration kDelayNoise = microseconds(200);
/// Two clocks drift apart by less than one part in this.
constexpr int kClockDrift = 5000;

/// A share changes once the logarithms of two delays differ by this over the root of the samples,
constexpr float kSignificant = 2.5F;
/// but a sender that has lost its core makes one sample long on any link,
constexpr int kFewestSamples = 3;
/// and after so many the difference counts however small it is.
constexpr int kAmpleSamples = 32;
/// A link with no queue to speak of could carry more.
constexpr float kIdleGrowth = 1.5F;
/// The slowest link aims at this part of the fastest's delay, so that it is not the last to finish.
constexpr float kSlowLinksDelay = 0.75F;

/// A link is lossy if it has lost so many, which are this part of its datagrams,
constexpr std::uint32_t kTellingLosses = 16;
constexpr float kToleratedLoss = 0.03F;
/// and another loses less by this factor.
constexpr float kTellingLossRatio = 4;

/// A link that is back so soon has only given its answer after another's.
constexpr Duration kBriefOutage = milliseconds(20);
constexpr Duration kShortestTrialGap = milliseconds(250);
constexpr Duration kLongestTrialGap = milliseconds(4000);

}  // namespace

RailBalancer::RailBalancer(Links& links, LinkEvidence& evidence, int rails, int first)
    : links_(links), evidence_(evidence), rails_(rails) {
  owed_[first] = 1;
}

/// The shares of the links that are up, of which the largest is 1. If none is, the next best has 1.
RailBalancer::Weights RailBalancer::weights() const {
  Weights weights = {};
  int next_best = 0;
  for (int rail = rails_ - 1; rail >= 0; --rail) {
    const LinkState state = link(rail).state();
    if (state == LinkState::up) weights[rail] = link(rail).share();
    if (state == LinkState::slow) next_best = rail;
  }
  const float top = std::ranges::max(weights);
  if (top <= 0) return weights[next_best] = 1, weights;
  for (float& weight : weights) weight /= top;
  return weights;
}

/// Rails of no weight keep theirs.
void RailBalancer::set_shares(const Weights& weights) {
  const float top = std::ranges::max(weights);
  for (int rail = 0; rail < rails_; ++rail) {
    if (weights[rail] != 0 && link(rail).state() == LinkState::up)
      link(rail).set_share(weights[rail] / top);
  }
}

/// A rail that has more than its share out is passed over. That answers a change of speed at once.
int RailBalancer::deal(std::uint64_t bytes) const {
  const Weights all = weights();
  const auto time_for = [&](int rail, std::uint64_t more) {
    return all[rail] == 0 ? INFINITY : static_cast<float>(out_[rail] + more) / all[rail];
  };
  float soonest = INFINITY;
  for (int rail = 0; rail < rails_; ++rail) soonest = std::min(soonest, time_for(rail, bytes));
  int chosen = -1;
  for (int rail = 0; rail < rails_; ++rail) {
    if (time_for(rail, 0) <= soonest && (chosen < 0 || owed_[rail] > owed_[chosen])) chosen = rail;
  }
  return chosen;
}

int RailBalancer::preferred() const {
  const Weights all = weights();
  return static_cast<int>(std::ranges::find_if(all, [](float each) { return each >= 0.5F; }) -
                          all.begin());
}

void RailBalancer::on_send(int rail, std::uint64_t bytes, std::uint32_t datagrams) {
  constexpr float kMostOwed = 2 * kTrainBytes;
  out_[rail] += bytes;
  evidence_.rails[rail].sent.add(datagrams);
  const Weights all = weights();
  const float unit = static_cast<float>(bytes) / std::accumulate(all.begin(), all.end(), 0.0F);
  owed_[rail] -= static_cast<float>(bytes);
  for (int each = 0; each < rails_; ++each)
    owed_[each] = std::clamp(owed_[each] + unit * all[each], -kMostOwed, kMostOwed);
}

Duration RailBalancer::queueing(std::uint32_t way_out, Time now) {
  const Time seen_at = evidence_.least_seen_at.get();
  const Duration excess =
      microseconds(static_cast<std::int32_t>(way_out - evidence_.least_way_out.get())) -
      (now - seen_at) / kClockDrift;
  if (seen_at != Time{} && excess >= Duration{}) return excess;
  evidence_.least_way_out.set(way_out);
  evidence_.least_seen_at.set(now);
  return {};
}

void RailBalancer::restart(int rail, Time now) {
  LinkEvidence::Rail& own = evidence_.rails[rail];
  own.since.set(now);
  own.samples.set(0);
  own.log_delays.set(0);
}

void RailBalancer::on_delay(int rail, Time sent, Duration queueing, Time now) {
  LinkEvidence::Rail& own = evidence_.rails[rail];
  const Weights all = weights();
  if (sent < own.since.get() || std::ranges::count(all, 0.0F) == kMaxRails - 1) return;
  own.samples.add(1);
  own.log_delays.add(std::log1p(static_cast<float>(queueing.count()) / kDelayNoise.count()));

  // Each link is compared with the fastest.
  const auto top = static_cast<int>(std::ranges::max_element(all) - all.begin());
  const int top_samples = evidence_.rails[top].samples.get();
  if (top_samples < kFewestSamples) return;
  const float top_delay =
      std::expm1(evidence_.rails[top].log_delays.get() / static_cast<float>(top_samples));
  Weights next = all;
  bool has_changed = false;
  for (int other = 0; other < rails_; ++other) {
    const int samples = evidence_.rails[other].samples.get();
    if (other == top || all[other] == 0 || samples < kFewestSamples) continue;
    const float found = evidence_.rails[other].log_delays.get() / static_cast<float>(samples);
    const float lead = std::log1p(top_delay * std::lerp(kSlowLinksDelay, 1.0F, all[other])) - found;
    const auto fewer = static_cast<float>(std::min(samples, top_samples));
    if (std::max(samples, top_samples) < kAmpleSamples &&
        std::abs(lead) * std::sqrt(fewer) < kSignificant)
      continue;
    // Half the way, since the senders on other nodes see the same queue and move too.
    const float factor = std::min(std::exp(lead / 2) * (found < 1 ? kIdleGrowth : 1), 2.0F);
    next[other] *= factor;
    if (top_delay < 1) next[other] = std::min(next[other], 1.0F);
    restart(other, now);
    has_changed = true;
  }
  if (!has_changed) return;
  restart(top, now);
  set_shares(next);
}

void RailBalancer::on_loss(int rail, Time sent, Time now) {
  if (sent < evidence_.losses_since.get()) return;
  evidence_.rails[rail].lost.add(1);
  if (evidence_.rails[rail].lost.get() < kTellingLosses) return;
  evidence_.losses_since.set(now);
  float own = 0;
  float least = 1;
  for (int each = 0; each < rails_; ++each) {
    LinkEvidence::Rail& counts = evidence_.rails[each];
    const float loss =
        static_cast<float>(counts.lost.get()) / static_cast<float>(std::max(counts.sent.get(), 1U));
    if (each == rail) own = loss;
    if (link(each).state() == LinkState::up) least = std::min(least, loss);
    counts.lost.set(0);
    counts.sent.set(0);
  }
  if (own < kToleratedLoss || own < kTellingLossRatio * least) return;
  link(rail).set_share(link(rail).share() / 2);
  set_shares(weights());
}

bool RailBalancer::on_overtaken(int rail, Time sent, Time passed) {
  Link& late = link(rail);
  if (sent < late.changed_at() || !late.on_failure(passed)) return false;
  late.set_share(late.share() / 2);
  return true;
}

void RailBalancer::on_return(int rail, Time sent) {
  Link& back = link(rail);
  // A card that returns may be much slower than it was.
  if (sent - back.changed_at() > kBriefOutage)
    back.set_share(std::min(back.share(), Link::kLeastShare));
  back.on_success(sent);
  set_shares(weights());
}

std::optional<int> RailBalancer::take_trial(Time now) {
  for (int rail = 0; rail < rails_; ++rail) {
    const LinkState state = link(rail).state();
    LinkEvidence::Rail& own = evidence_.rails[rail];
    if (state == LinkState::up || now < own.trial_at.get()) continue;
    // A shaped link passes one train at full speed, and the data that follows finds it slow again.
    const bool recurs = state == LinkState::slow && now - own.trial_at.get() < kLongestTrialGap;
    own.trial_gap.set(std::clamp(recurs ? 2 * own.trial_gap.get() : Duration{}, kShortestTrialGap,
                                 kLongestTrialGap));
    own.trial_at.set(now + own.trial_gap.get());
    return rail;
  }
  return std::nullopt;
}

void RailBalancer::on_trial(int rail, Duration queueing, Time now) {
  if (link(rail).state() != LinkState::slow) return;
  if (!carries(rail) && queueing > link(preferred()).delay() * 3 / 2 + kDelayNoise) return;
  link(rail).set_share(Link::kLeastShare);
  for (int each = 0; each < rails_; ++each) restart(each, now);
}

}  // namespace landfall
