#include "transport/udp/rail_balancer.hpp"

#include <cmath>
#include <numeric>

namespace landfall {
namespace {

using std::chrono::milliseconds;

/// Links of one speed measure no further apart than this.
constexpr float kAlike = 0.7F;
/// A slower link gets this much less than its due, so that it is not the last to finish. The slower
/// it is, the more a train too many costs, and the less there is to gain.
constexpr float kCaution = 0.1F;
/// For each report. A shaped link passes a burst at full speed, and so seems fast while it is idle.
constexpr float kMostGrowth = 1.25F;

/// A link is lossy if it has lost so many, which are this part of its datagrams,
constexpr std::uint32_t kTellingLosses = 16;
constexpr float kToleratedLoss = 0.03F;
/// and another loses less by this factor.
constexpr float kTellingLossRatio = 4;

/// A link that answers probes may still drop all that is larger. It shows in so many strikes.
constexpr int kTellingStrikes = 3;
/// Large blocks are cut to at least this on any path that takes 1,280 bytes.
constexpr std::uint32_t kLargePiece = 1024;

/// A link that is back so soon has only given its answer after another's.
constexpr Duration kBriefOutage = milliseconds(20);
constexpr float kReturningShare = 0.25F;
constexpr Duration kShortestTrialGap = milliseconds(250);
constexpr Duration kLongestTrialGap = milliseconds(4000);
/// In trains, each beside one of data. They are more than the burst that a shaped link passes.
constexpr int kLongTrial = 48;

}  // namespace

RailBalancer::RailBalancer(Links& links, LinkEvidence& evidence, int rails, int first)
    : links_(links), evidence_(evidence), rails_(rails) {
  owed_[first] = 1;
}

/// The shares of the links that are up, of which the largest is 1. If none is, the next best has 1.
RailBalancer::Weights RailBalancer::weights() const {
  Weights weights = {};
  int next_best = -1;
  for (int rail = rails_ - 1; rail >= 0; --rail) {
    const LinkState state = link(rail).state();
    if (state == LinkState::up) weights[rail] = link(rail).share();
    if (state == LinkState::slow && (next_best < 0 || suspicion(rail) <= suspicion(next_best)))
      next_best = rail;
  }
  const float top = std::ranges::max(weights);
  if (top <= 0) return weights[std::max(next_best, 0)] = 1, weights;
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
/// So is a slower one that would finish this train after the fastest could have finished all.
int RailBalancer::deal(std::uint64_t bytes, std::uint64_t more) const {
  const Weights all = weights();
  const auto time_for = [&](int rail, std::uint64_t added) {
    return all[rail] == 0 ? INFINITY : static_cast<float>(out_[rail] + added) / all[rail];
  };
  float soonest = INFINITY;
  for (int rail = 0; rail < rails_; ++rail) soonest = std::min(soonest, time_for(rail, bytes));
  int chosen = -1;
  for (int rail = 0; rail < rails_; ++rail) {
    if (all[rail] < kAlike && time_for(rail, bytes) > soonest + static_cast<float>(more)) continue;
    if (time_for(rail, 0) <= soonest && (chosen < 0 || owed_[rail] > owed_[chosen])) chosen = rail;
  }
  return chosen;
}

int RailBalancer::preferred() const {
  const Weights all = weights();
  return static_cast<int>(std::ranges::find_if(all, [](float each) { return each >= 0.5F; }) -
                          all.begin());
}

int RailBalancer::for_resend(int last) const {
  const Weights all = weights();
  const auto drawbacks = [&](int rail) {
    return std::tuple(link(rail).state() == LinkState::down, suspicion(rail), all[rail] == 0);
  };
  int best = (last + 1) % rails_;
  for (int step = 2; step <= rails_; ++step) {
    if (const int rail = (last + step) % rails_; drawbacks(rail) < drawbacks(best)) best = rail;
  }
  return best;
}

void RailBalancer::on_send(int rail, std::uint64_t bytes, std::uint32_t datagrams) {
  constexpr float kMostOwed = 2 * kTrainBytes;
  out_[rail] += bytes;
  evidence_.outward[rail].sent.add(datagrams);
  const Weights all = weights();
  const float unit = static_cast<float>(bytes) / std::accumulate(all.begin(), all.end(), 0.0F);
  owed_[rail] -= static_cast<float>(bytes);
  for (int each = 0; each < rails_; ++each)
    owed_[each] = std::clamp(owed_[each] + unit * all[each], -kMostOwed, kMostOwed);
}

void RailBalancer::on_report(const SpeedReport& report, Time now) {
  const Weights all = weights();
  float fastest = 0;
  for (int rail = 0; rail < rails_; ++rail) {
    if (!std::isfinite(report.speeds[rail]) || report.speeds[rail] < 0) return;
    if (all[rail] >= kAlike) fastest = std::max(fastest, report.speeds[rail]);
  }
  if (fastest == 0) return;
  for (int rail = 0; rail < rails_; ++rail) {
    if (!report.says(rail, SpeedReport::kFresh)) continue;
    const float speed =
        report.says(rail, SpeedReport::kHasRoom) ? 1 : report.speeds[rail] / fastest;
    const float due = speed < kAlike ? std::max(speed - kCaution, 0.0F) : speed;
    const float share = std::max(all[rail], link(rail).share());
    if (share < Link::kLeastShare) {
      judge_trial(rail, due, report.says(rail, SpeedReport::kEndsTrial), now);
      continue;
    }
    // What delays all links alike, such as a busy machine, makes the one with less seem slower.
    const float least = report.says(rail, SpeedReport::kIsTimely) ? share : share / 2;
    const float most = share * (report.says(rail, SpeedReport::kEndsTrial) ? 2 : kMostGrowth);
    link(rail).set_share(std::clamp(due, least, most));
    LinkEvidence::Outward& own = evidence_.outward[rail];
    if (share >= kAlike) own.trial_gap.set({});
    const bool is_slow = link(rail).state() == LinkState::slow;
    own.trial_at.set(now + std::max(is_slow ? own.trial_gap.get() : Duration{}, kShortestTrialGap));
  }
  set_shares(weights());
}

/// One train finds out most slow links, and costs them little. A shaped one takes a long trial.
void RailBalancer::judge_trial(int rail, float due, bool has_ended, Time now) {
  LinkEvidence::Outward& own = evidence_.outward[rail];
  const bool passes = due >= Link::kLeastShare;
  if (passes && !has_ended) return;
  if (passes && own.trial_length.get() == kLongTrial) link(rail).set_share(Link::kLeastShare);
  if (passes) own.strikes.set(0);
  const int next = passes && own.trial_length.get() == 1 ? kLongTrial : 0;
  own.trial_length.set(next);
  own.trial_left.set(next);
  own.trial_at.set(now + std::max(own.trial_gap.get(), kShortestTrialGap));
}

int RailBalancer::suspicion(int rail) const {
  return evidence_.outward[rail].strikes.get() / kTellingStrikes;
}

void RailBalancer::on_delivery(int rail, std::uint32_t bytes) {
  LinkEvidence::Outward& own = evidence_.outward[rail];
  if (own.strikes.get() != 0 && bytes >= own.struck_bytes.get()) own.strikes.set(0);
}

bool RailBalancer::on_loss(int rail, std::uint32_t bytes, Time sent, Time now) {
  if (sent >= evidence_.outward[rail].struck_at.get()) strike(rail, bytes, now);
  if (sent >= evidence_.losses_since.get()) judge_losses(rail, now);
  const Weights all = weights();
  for (int other = 0; other < rails_; ++other) {
    const Time struck_at = evidence_.outward[other].struck_at.get();
    if (other != rail && all[other] != 0 && (struck_at == Time{} || now - struck_at > kLossMemory))
      return false;
  }
  return all[rail] != 0;
}

void RailBalancer::strike(int rail, std::uint32_t bytes, Time now) {
  LinkEvidence::Outward& own = evidence_.outward[rail];
  own.strikes.add(1);
  own.struck_bytes.set(std::min(bytes, kLargePiece));
  own.struck_at.set(now);
  if (suspicion(for_resend(rail)) >= suspicion(rail)) return;
  link(rail).set_share(0);
  set_shares(weights());
}

void RailBalancer::judge_losses(int rail, Time now) {
  evidence_.outward[rail].lost.add(1);
  if (evidence_.outward[rail].lost.get() < kTellingLosses) return;
  evidence_.losses_since.set(now);
  float own = 0;
  float least = 1;
  for (int each = 0; each < rails_; ++each) {
    LinkEvidence::Outward& counts = evidence_.outward[each];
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

void RailBalancer::on_return(int rail, Time sent, Time now) {
  Link& back = link(rail);
  // A card that returns may be much slower than it was.
  if (now - back.changed_at() > kBriefOutage)
    back.set_share(std::min(back.share(), kReturningShare));
  back.on_success(sent);
  set_shares(weights());
}

std::optional<RailBalancer::Trial> RailBalancer::take_trial(bool has_data, Time now) {
  for (int rail = 0; rail < rails_; ++rail) {
    const bool is_down = link(rail).state() == LinkState::down;
    if (!is_down && (!has_data || link(rail).share() >= kAlike)) continue;
    LinkEvidence::Outward& own = evidence_.outward[rail];
    if (const int left = own.trial_left.get(); left > 0 && !is_down) {
      own.trial_left.set(left - 1);
      own.trial_at.set(now + own.trial_gap.get());
      return Trial{rail, left == 1 ? Trial::last_padding : Trial::padding};
    }
    if (now < own.trial_at.get()) continue;
    // Padding costs a slow link much time, and a probe costs a dead one nothing.
    own.trial_gap.set(std::clamp(is_down ? Duration{} : 2 * own.trial_gap.get(), kShortestTrialGap,
                                 kLongestTrialGap));
    own.trial_at.set(now + own.trial_gap.get());
    own.trial_length.set(is_down ? 0 : 1);
    return Trial{rail, is_down ? Trial::probe : Trial::last_padding};
  }
  return std::nullopt;
}

}  // namespace landfall
