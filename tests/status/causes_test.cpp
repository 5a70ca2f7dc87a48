#include <gmock/gmock.h>

#include "status/links.hpp"
#include "status/self_check.hpp"
#include "status/waits.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

/// What happens to each of 100 bursts of 100 datagrams.
struct Traffic {
  Duration wait = 100us;
  int lost = 0;
  std::size_t bytes = 1400;
};
using TrafficOf = std::function<Traffic(int from, int to)>;

/// Sound machines with two ranks each, which compute for half of the time.
JobReport job_of(
    int nodes, const TrafficOf& traffic = [](int, int) { return Traffic{}; }) {
  const auto map = std::make_unique<JobMap>();
  map->nodes = nodes;
  map->rails = 1;
  JobReport job;
  for (int node = 0; node < nodes; ++node) {
    const auto status = std::make_unique<NodeStatus>();
    LinkMeter meter(status->link_counts, *map);
    for (int peer = 0; peer < nodes; ++peer) {
      const auto [wait, lost, bytes] = traffic(node, peer);
      for (int burst = 0; burst < 100 && peer != node && bytes != 0; ++burst) {
        for (int i = 0; i < 100; ++i)
          meter.on_send(peer, 0, bytes), meter.on_receive(peer, 0, traffic(peer, node).bytes);
        for (int i = 0; i < lost; ++i) meter.on_loss(peer, 0);
        meter.on_queueing(peer, 0, wait);
        for (int vote = 0; vote < 6; ++vote)
          meter.on_send(peer, 0, 250), meter.on_queueing(peer, 0, {});
      }
    }
    meter.show_if_due(Time(10s));
    NodeReport& report = job.nodes.emplace_back();
    report.head = {
        .cores_id = 1U + node, .node = node, .window = 10, .cores_per_rank = 1, .loop_time = 5e-6F};
    report.links = LinkSample(*map, *status, Time(10s)).since({*map, Time()});
    for (const int rank : {2 * node, 2 * node + 1}) {
      const float chances = 50.0F / static_cast<float>(nodes);
      report.ranks.push_back({.rank = rank,
                              .steps = 100,
                              .shared_steps = 100,
                              .came_last = chances,
                              .chances = chances,
                              .waiting = 0.5,
                              .running = 0.5,
                              .cores = 0.5});
    }
  }
  return job;
}

std::vector<std::string> causes_in(const JobReport& job) {
  std::vector<std::string> texts;
  for (const Finding& finding : find_causes(evidence_of(job))) texts.push_back(finding.text);
  return texts;
}

/// It never waits, and so comes last.
void keep_busy(RankReport& rank, float running, float cores) {
  rank.came_last = 100;
  rank.waiting = 0;
  rank.running = running;
  rank.starved = 1 - running;
  rank.cores = cores;
}

Traffic slow_if(bool is_slow) { return {is_slow ? 20ms : 100us}; }

TEST(Causes, NoneInASoundJobHoweverFullAllItsLinksAre) {
  EXPECT_THAT(causes_in(job_of(4)), IsEmpty());
  EXPECT_THAT(causes_in(job_of(4, [](int, int) { return Traffic{50ms, 5}; })), IsEmpty());
}

TEST(Causes, OnlyTheSlowCardIsNamedWhicheverWayItIsSlow) {
  for (const int nodes : {3, 4, 24}) {
    EXPECT_THAT(causes_in(job_of(nodes, [](int from, int) { return slow_if(from == 1); })),
                ElementsAre(StartsWith("card rail 0 of node 1: what it sends waits")));
    EXPECT_THAT(causes_in(job_of(nodes, [](int, int to) { return slow_if(to == 1); })),
                ElementsAre(StartsWith("card rail 0 of node 1: what it receives waits")));
    EXPECT_THAT(
        causes_in(job_of(nodes, [](int from, int to) { return slow_if(from == 1 || to == 1); })),
        ElementsAre(StartsWith("card rail 0 of node 1")));
    EXPECT_THAT(
        causes_in(job_of(nodes, [](int, int to) { return Traffic{.lost = to == 2 ? 5 : 0}; })),
        ElementsAre(StartsWith("card rail 0 of node 2: what it receives is lost")));
  }
}

TEST(Causes, TwoSlowCardsBlameNoThird) {
  EXPECT_THAT(causes_in(job_of(4, [](int from, int) { return slow_if(from % 2 == 1); })),
              testing::UnorderedElementsAre(StartsWith("card rail 0 of node 1"),
                                            StartsWith("card rail 0 of node 3")));
}

TEST(Causes, TheTransportsSpeedsCountOnlyIfTheyPointToOneCard) {
  JobReport job = job_of(4);
  for (LinkReport& link : job.nodes[1].links) link.speed = 0.125;
  EXPECT_THAT(causes_in(job),
              ElementsAre(StartsWith("card rail 0 of node 1: what it sends moves at 13%")));
  for (const int node : {2, 3})
    job.nodes[node].links.push_back({.rail = 1, .peer = 0, .speed = 0.125});
  EXPECT_THAT(causes_in(job), IsEmpty());
}

/// What the second card's path does, beside a sound one of the first card.
struct SecondPath {
  float speed = 1;
  float wait = 1e-4F;
};
/// It carries too little to be timed.
constexpr SecondPath kIdle{0.02F, 0};

JobReport job_of_two_cards(int nodes, const std::function<SecondPath(int from, int to)>& path_of) {
  const auto map = std::make_unique<JobMap>();
  map->nodes = nodes;
  map->rails = 2;
  JobReport job = job_of(nodes);
  for (int node = 0; node < nodes; ++node) {
    const auto status = std::make_unique<NodeStatus>();
    LinkMeter meter(status->link_counts, *map);
    for (int peer = 0; peer < nodes; ++peer) {
      const SecondPath path = path_of(node, peer);
      if (peer == node) continue;
      status->links[peer].rails[1].set_share(path.speed);
      for (int burst = 0; burst < 100; ++burst) {
        const int rail = burst % 2;
        const auto bytes = [&](float speed) {
          return static_cast<std::size_t>(60000 * (rail == 0 ? 1 : speed) / (1 + speed));
        };
        meter.on_send(peer, rail, bytes(path.speed));
        meter.on_receive(peer, rail, bytes(path_of(peer, node).speed));
        const std::chrono::duration<float> wait(rail == 0 ? SecondPath().wait : path.wait);
        if (wait > 0s) meter.on_queueing(peer, rail, std::chrono::round<Duration>(wait));
      }
    }
    meter.show_if_due(Time(10s));
    job.nodes[node].links = LinkSample(*map, *status, Time(10s)).since({*map, Time()});
  }
  return job;
}

TEST(Causes, ASlowerNetworkBlamesNoCardHoweverItsSendersShareIt) {
  const auto none_to_0 = [](int from, int to) {
    return to == 0 ? kIdle : SecondPath{from == 0 ? 0.35F : 0.7F, 0.02F};
  };
  EXPECT_THAT(causes_in(job_of_two_cards(3, none_to_0)), IsEmpty());
  const auto from_0_all_to_1 = [](int from, int to) {
    return from == 0 && to != 1 ? kIdle : SecondPath{from == 0 ? 1 : 0.35F, 0.02F};
  };
  EXPECT_THAT(causes_in(job_of_two_cards(4, from_0_all_to_1)), IsEmpty());
}

TEST(Causes, ASlowCardIsNotTakenForASlowerNetwork) {
  for (const int nodes : {3, 4, 24}) {
    for (const SecondPath slow : {kIdle, SecondPath{0.2F}}) {
      const auto both = [&](int from, int to) {
        return from == 1 || to == 1 ? slow : SecondPath{};
      };
      const auto inward = [&](int, int to) { return to == 1 ? slow : SecondPath{}; };
      const auto is_named = ElementsAre(StartsWith("card rail 1 of node 1"));
      EXPECT_THAT(causes_in(job_of_two_cards(nodes, both)), is_named) << nodes;
      EXPECT_THAT(causes_in(job_of_two_cards(nodes, inward)), is_named) << nodes;
    }
  }
}

TEST(Causes, SoundPathsThatGetLittleDoNotHideASlowCard) {
  const auto with_idle_senders = [](int count) {
    return causes_in(job_of_two_cards(4, [&](int from, int to) {
      if (to == 3 && from < count) return kIdle;
      return SecondPath{to >= 2 && from != 3 ? 0.03F : 1};
    }));
  };
  EXPECT_THAT(with_idle_senders(3),
              ElementsAre(StartsWith("card rail 1 of node 3: what it receives moves at")));
  EXPECT_THAT(with_idle_senders(2), IsEmpty());
}

TEST(Causes, APromptCardIsNotSlowWhereRanksLackCores) {
  const auto with = [](SecondPath path) {
    JobReport job =
        job_of_two_cards(3, [&](int from, int) { return from == 0 ? path : SecondPath{}; });
    for (NodeReport& node : job.nodes) node.ranks[0].starved = 0.1F;
    return causes_in(job);
  };
  EXPECT_THAT(with({0.05F}), IsEmpty());
  EXPECT_THAT(with({0.05F, 0.002F}), ElementsAre(StartsWith("card rail 1 of node 0")));
  EXPECT_THAT(with(kIdle), ElementsAre(StartsWith("card rail 1 of node 0")));
}

TEST(Causes, OneSlowPathBlamesNeitherCard) {
  for (const int nodes : {2, 24}) {
    EXPECT_THAT(
        causes_in(job_of(nodes, [](int from, int to) { return slow_if(from == 1 && to == 0); })),
        ElementsAre(StartsWith("the path from card rail 0 of node 1 to card rail 0 of node 0")));
  }
}

TEST(Causes, ACardThatCarriesMoreIsNotSlow) {
  const auto root_if = [](bool is_root) { return is_root ? Traffic{20ms, 5, 8000} : Traffic{}; };
  EXPECT_THAT(causes_in(job_of(8, [&](int, int to) { return root_if(to == 0); })), IsEmpty());
  EXPECT_THAT(causes_in(job_of(8, [&](int from, int) { return root_if(from == 0); })), IsEmpty());
}

TEST(Causes, ARankThatWaitsInMpiForASlowCardIsNotSlow) {
  JobReport job = job_of(4, [](int from, int) { return slow_if(from == 1); });
  for (NodeReport& node : job.nodes) node.head.may_wait_elsewhere = 1;
  keep_busy(job.nodes[2].ranks[0], 1, 1);
  EXPECT_THAT(causes_in(job), ElementsAre(StartsWith("card rail 0 of node 1")));
}

TEST(Causes, ANodeWhoseRanksTakeTurnsAtComingLast) {
  JobReport job = job_of(4);
  for (NodeReport& node : job.nodes) node.head.may_wait_elsewhere = 1;
  for (RankReport& rank : job.nodes[2].ranks) keep_busy(rank, 1, 1), rank.came_last = 50;
  EXPECT_THAT(causes_in(job), ElementsAre(StartsWith("node 2 came last in 100 of 100 steps")));
}

TEST(Causes, ADeadSwitchBlamesNoCard) {
  JobReport job = job_of(4);
  for (NodeReport& node : job.nodes) {
    for (LinkReport& link : node.links) link.speed = 0;
  }
  EXPECT_THAT(causes_in(job), ElementsAre(StartsWith("the network of")));
}

TEST(Causes, ARankThatPollsIsNotSlow) {
  JobReport job = job_of(4);
  job.nodes[2].ranks[0].waiting = 0;
  EXPECT_THAT(causes_in(job), ElementsAre(StartsWith("rank 4 (node 2) computed")));
  job.nodes[2].ranks[0].polls = 1;
  EXPECT_THAT(causes_in(job), IsEmpty());
}

TEST(Causes, MoreWorkIsNoSlowMachine) {
  const auto only_ranks =
      testing::AllOf(testing::Not(IsEmpty()), testing::Each(StartsWith("rank ")));
  JobReport job = job_of(4);
  keep_busy(job.nodes[1].ranks[0], 1, 1);
  EXPECT_THAT(causes_in(job), ElementsAre(StartsWith("rank 2 (node 1) came last in 100 of 100"),
                                          StartsWith("rank 2 (node 1) computed 90% longer")));
  keep_busy(job.nodes[1].ranks[0], 0.25, 1);
  EXPECT_THAT(causes_in(job), only_ranks) << "with four threads on its core";
  for (NodeReport& node : job.nodes) node.head.cores_per_rank = 0.5;
  keep_busy(job.nodes[1].ranks[0], 0.5, 0.5);
  job.nodes[1].ranks[1].cores = 0.2;
  EXPECT_THAT(causes_in(job), only_ranks) << "with two ranks to a core everywhere";
}

TEST(Causes, AMachineIsSlowByItsCoresItsPausesOrItsClock) {
  const auto with = [](auto change) {
    JobReport job = job_of(2);
    keep_busy(job.nodes[1].ranks[0], 1, 1);
    change(job.nodes[1]);
    return causes_in(job);
  };
  const auto is_named = ElementsAre(StartsWith("node 1 is 2.0 times slower"));
  EXPECT_THAT(with([](NodeReport& node) { keep_busy(node.ranks[0], 0.5, 0.5); }), is_named);
  EXPECT_THAT(with([](NodeReport& node) { node.head.frozen = 0.5; }), is_named);
  EXPECT_THAT(with([](NodeReport& node) { node.head.loop_time *= 2; }), is_named);
}

TEST(Causes, NodesOnTheSameCoresAreOneMachine) {
  JobReport job = job_of(4);
  for (NodeReport& node : job.nodes) node.head.cores_id = 1;
  keep_busy(job.nodes[1].ranks[0], 0.2, 0.2);
  EXPECT_THAT(causes_in(job), ElementsAre(StartsWith("rank 2")));
}

TEST(HeldSteps, CallNoRankMissingThatMayHaveEntered) {
  JobReport job = job_of(2);
  job.nodes[0].open_steps = {{{.number = 7, .age = 3}, {0}, {0, 1, 2, 3, 4}},
                             {{.number = 8, .age = 0.6}, {0}, {0, 1}}};
  job.nodes[1].open_steps = {{{.number = 7, .age = 0.1}, {2}, {}}};
  job.nodes[1].ranks[1].has_more_steps = 1;
  const std::vector<HeldStep> steps = find_held_steps(job.nodes);
  ASSERT_EQ(steps.size(), 1);
  EXPECT_THAT(steps[0].entered, ElementsAre(0, 2));
  EXPECT_THAT(steps[0].missing, ElementsAre(1));
  EXPECT_THAT(steps[0].unknown, ElementsAre(3, 4));
}

class SelfChecks : public testing::Test {
 protected:
  /// Returns what the nodes have told the user.
  std::vector<std::string> look(const JobReport& job, int times) {
    std::vector<std::string> told;
    for (int turn = 0; turn < times * kNodes; ++turn) {
      const int node = turn % kNodes;
      const SelfCheck::Errands errands = checks_[node].look(job.nodes[node]);
      errands_ += errands.ask.size() + errands.complain_to.size();
      for (const int other : errands.complain_to) checks_[other].on_complaint(node);
      std::vector reports = {job.nodes[node]};
      for (const int other : errands.ask) reports.push_back(job.nodes[other]);
      if (const auto news = checks_[node].compare(reports, {})) told.push_back(*news);
    }
    return told;
  }

  static JobReport with_slow_clock() {
    JobReport job = job_of(kNodes);
    job.nodes[1].head.loop_time *= 3;
    return job;
  }

  static constexpr int kNodes = 4;
  static constexpr int kLooks = SelfCheck::kLooksToConvict;
  std::vector<SelfCheck> checks_{kNodes, SelfCheck(kNodes)};
  std::size_t errands_ = 0;
};

TEST_F(SelfChecks, SendNothingAfterTheFirstThoughARankHasMoreWork) {
  JobReport job = job_of(kNodes);
  keep_busy(job.nodes[1].ranks[0], 1, 1);
  look(job, 1);
  errands_ = 0;
  EXPECT_THAT(look(job, 20), IsEmpty());
  EXPECT_EQ(errands_, 0);
}

TEST_F(SelfChecks, TellOnceOfAMachineThatStaysSlowAndForgetItWhenItIsWell) {
  EXPECT_THAT(look(with_slow_clock(), kLooks),
              ElementsAre(StartsWith("a machine stays slow: node 1 is 3.0 times")));
  EXPECT_THAT(look(with_slow_clock(), 20), IsEmpty());
  for (int node = 0; node < kNodes; ++node)
    EXPECT_EQ(checks_[node].reason_to_move().has_value(), node == 1);
  look(job_of(kNodes), 1);
  EXPECT_FALSE(checks_[1].reason_to_move());
}

TEST_F(SelfChecks, IgnoreShortSpells) {
  for (int spell = 0; spell < 5; ++spell) {
    EXPECT_THAT(look(with_slow_clock(), kLooks - 1), IsEmpty());
    look(job_of(kNodes), 2);
  }
}

TEST_F(SelfChecks, FindACardThatReceivesBadlyButMoveOnlyIfTheRanksWaitForIt) {
  JobReport job = job_of(kNodes, [](int, int to) { return slow_if(to == 2); });
  EXPECT_THAT(look(job, kLooks),
              ElementsAre(StartsWith("a machine stays slow: card rail 0 of node 2")));
  EXPECT_TRUE(checks_[2].reason_to_move());
  job.nodes[2].ranks[0].waiting = 0.05;
  look(job, 1);
  EXPECT_FALSE(checks_[2].reason_to_move());
}

}  // namespace
}  // namespace landfall
