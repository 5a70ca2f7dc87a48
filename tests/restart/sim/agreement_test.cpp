#include <gtest/gtest.h>

#include "launcher/restart/attempt_agreement.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Three nodes and a spare have three votes. A word that stayed would later cast a twin's vote.
TEST(OperatorsWord, EndsOnceTheJobRunsEvenWithoutAVote) {
  const AttemptRules rules{3, 1, 5, 3s, 60s};
  Time now;
  std::vector<AttemptAgreement> launchers;
  launchers.reserve(4);
  for (int rank = 0; rank < 4; ++rank) {
    launchers.emplace_back(rules, Credentials{rank, rank + 1U, {}, true}, RunId{"run"}, now);
  }
  for (; now < Time() + 10s; now += 10ms) {
    for (AttemptAgreement& sender : launchers) {
      sender.advance(now);
      const Status* news = sender.take_announcement();
      if (news == nullptr) continue;
      for (AttemptAgreement& each : launchers) each.receive(*news);
    }
  }
  ASSERT_TRUE(launchers[0].has_settled_votes());
  ASSERT_FALSE(is_on(launchers[0].status().roll, 3, launchers[3].status().vote.id));
  for (const AttemptAgreement& each : launchers) EXPECT_FALSE(each.status().vouches);
}

}  // namespace
}  // namespace landfall
