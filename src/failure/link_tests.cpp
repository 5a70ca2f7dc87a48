#include "failure/link_tests.hpp"

#include <utility>

namespace landfall {
namespace {

/// An engine that has waited for a core may show its proof just before it answers.
constexpr int kTellingProofs = 3;

}  // namespace

std::vector<int> LinkTests::beat(const NodeLease& lease, bool may_probe) {
  const Time now = lease.clock().now();
  const Duration gap = now - std::exchange(last_beat_, now);
  std::erase_if(answered_, [&](const auto& each) { return now - each.second > silence_ / 3; });
  if (!may_probe || gap == Duration{} || lease.overload().is_overloaded()) {
    tests_.clear();
    return {};
  }
  const std::vector<Vitals::Wait> waits = lease.vitals().waits();
  if (lease.vitals().longest_absence() <= kLongestGap) {
    for (auto& [node, test] : tests_) test.waited += std::min(gap, kLongestGap);
    std::erase_if(tests_, [&](const auto& each) {
      return std::ranges::none_of(waits, [&](const Vitals::Wait& wait) {
        return wait.node == each.first && wait.length >= each.second.waited - 2 * kLongestGap;
      });
    });
  }
  for (auto& [node, test] : tests_) test.since += std::max(gap - kLongestGap, Duration{});
  for (const Vitals::Wait& wait : waits) {
    const std::optional<Time> since = lease.unanswered_since(wait);
    if (since && !answered_.contains(wait.node))
      tests_.try_emplace(wait.node, Test{*since, wait.length});
  }

  std::vector<int> due;
  for (auto& [node, test] : tests_) {
    test.since = std::max(test.since, lease.engines_run_since());
    // Until a rank is paused, the call's own probes test the link.
    test.has_met_pause |= lease.ranks_run_since() > test.since;
    if (!test.has_met_pause) continue;
    const Time proof = lease.answerable_by(node);
    if (proof - test.since < silence_) {
      test.overdue_proofs = 0;
    } else if (proof - test.proof > kBeatPeriod / 2) {
      test.proof = proof;
      ++test.overdue_proofs;
    }
    // Once a harmless cut may be over, loss must not take all the probes that are left.
    if (test.beats++ % 2 == 0 || now - test.since > silence_ / 2) due.push_back(node);
  }
  return due;
}

void LinkTests::on_answer(int node, Time now) {
  if (tests_.erase(node) != 0) answered_[node] = now;
}

std::optional<int> LinkTests::dead_link() const {
  for (const auto& [node, test] : tests_) {
    if (test.overdue_proofs >= kTellingProofs) return node;
  }
  return std::nullopt;
}

}  // namespace landfall
