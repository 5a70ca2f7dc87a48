#include <gmock/gmock.h>
#include <malloc.h>

#include "fake_node.hpp"

namespace landfall::test {
namespace {

constexpr StepId kStep{1, 7};
constexpr Arguments kSum{Operation::allreduce, 0, Scalar::i32, Reduction::sum, 0, 4};

/// The first of three nodes, which all meet in one round. Its leader is local rank 0.
class StepHandler : public testing::Test {
 protected:
  static VoteMessage vote_of(int node, int value) {
    VoteMessage vote{vote_for(kSum), {}};
    vote.header.id = kStep;
    vote.header.voter = vote.header.last_rank = static_cast<std::int16_t>(2 * node);
    vote.header.part = node;
    vote.header.value_bytes = sizeof value;
    vote.header.is_last = 1;
    append(vote.values, bytes_of(value));
    return vote;
  }
  void hand(int node, std::uint64_t number, const VoteMessage& vote) {
    Message payload;
    vote.write(payload);
    hand_rank(2 * node, {.kind = Kind::message, .number = number}, payload);
  }
  std::vector<Sent> hand_rank(int from, const Header& header, Bytes payload) {
    fake_.now += std::chrono::milliseconds(10);
    return fake_.pass_rank(0, {fake_.sealed_for_rank(from, 0, header, payload)});
  }
  /// Returns the votes that the leader sends.
  std::vector<Sent> vote_locally(int local, int value) {
    steps_[local] = &fake_.ranks[local].open(kStep, kSum);
    steps_[local]->start(bytes_of(value), 0, fake_.now);
    if (local != 0) fake_.pass_rank(local);
    return of_kind(Kind::message, fake_.pass_rank(0));
  }
  /// Takes the step as far as this node's closing vote on a mismatch. Returns the others'.
  std::array<VoteMessage, 2> disagree() {
    vote_locally(0, 1);
    vote_locally(1, 1);
    std::array votes = {vote_of(1, 1), vote_of(2, 1)};
    votes[1].header.dissenter = 5;
    votes[1].header.value_bytes = 0;
    votes[1].values.clear();
    for (const int node : {1, 2}) hand(node, 0, votes[node - 1]);
    fake_.pass_rank(1);
    for (VoteMessage& vote : votes) vote.header.phase = Phase::commit;
    return votes;
  }
  /// The local ranks stay alive meanwhile.
  void wait(Duration duration) {
    for (const Time end = fake_.now + duration; fake_.now < end; fake_.now += kBeatPeriod) {
      for (const int local : {0, 1}) fake_.pass_rank(local);
      fake_.beat();
      fake_.pass(control_);
    }
  }
  /// The other nodes send a heartbeat, so that a verdict waits for them.
  void hear_peers() {
    const Time now{fake_.now - started_};
    const Message heartbeat =
        Heartbeat::write({{now, now}, now, {}, 0, 1}, std::vector<Heartbeat::Entry>(3), 1024)[0];
    const Header header{.kind = Kind::heartbeat};
    fake_.pass(control_, {fake_.sealed(1, kControl, header, heartbeat),
                          fake_.sealed(2, kControl, header, heartbeat)});
  }
  /// As wait(), while the other nodes take part in the verdict.
  void agree_with_peers(Duration duration) {
    std::map<int, FailureAgreement> peers;
    for (const int node : {1, 2}) {
      FailureAgreement& peer = peers.try_emplace(node, fake_.job, node, 1024).first->second;
      peer.raise(*fake_.status.first_cause.get(), {0, 1, 2}, fake_.now);
      peer.join({});
    }
    for (const Time end = fake_.now + duration; fake_.now < end; fake_.now += kBeatPeriod / 10) {
      std::vector<Message> arrivals;
      for (auto& [node, peer] : peers) {
        peer.poll(fake_.now, [&, from = node](int to, Bytes alarm) {
          if (to != 0) return peers.at(to).receive(from, alarm, fake_.now);
          arrivals.push_back(fake_.sealed(from, kControl, {.kind = Kind::alarm}, alarm));
        });
      }
      for (const Sent& sent : of_kind(Kind::alarm, fake_.pass(control_, arrivals)))
        peers.at(sent.peer).receive(0, sent.payload, fake_.now);
    }
  }

  /// The step must then fail, with the death of rank 1 as its cause.
  void halt_lane_and_expect_failure() {
    fake_.status.threads[0].halted = 1;
    wait(2 * kBeatPeriod);
    EXPECT_TRUE(control_.halted());
    EXPECT_FALSE(is_decided());
    EXPECT_EQ(fake_.status.cause.code, Code::rank_died);
    EXPECT_EQ(fake_.status.cause.rank, 1);
  }
  bool is_decided() const { return steps_[0]->state() == Step::State::decided; }
  int result(int local) const {
    Bytes values = steps_[local]->decision().values;
    return take<int>(values).value_or(0);
  }

  FakeNode fake_{0, 3};
  Time started_ = fake_.now;
  std::array<Step*, 2> steps_ = {};
  Control control_{fake_.node, fake_.uplink, fake_.now};
};

/// The thread that copies must get round to its next beat, however many steps are ready.
TEST(ManySteps, ShareOnePassOfCopying) {
  constexpr std::size_t kSteps = 100;
  constexpr std::size_t kBytes = 256 << 10;
  FakeNode fake(0, 1, 1, kSteps * kBytes + (1 << 20));
  const auto area = [&](int local, std::size_t step) {
    return fake.ranks[local].memory.subspan((1 << 20) + step * kBytes, kBytes);
  };
  for (const int local : {0, 1}) {
    for (std::size_t step = 0; step < kSteps; ++step) {
      std::ranges::fill(area(local, step), static_cast<std::byte>(1 - local));
      const Exchange exchange{Pattern::broadcast, area(local, step), area(local, step)};
      fake.ranks[local].open({step + 1, 1}, exchange).start({}, 0, fake.now);
    }
  }
  const auto landed = [&] {
    std::size_t steps = 0;
    for (std::size_t step = 0; step < kSteps; ++step) steps += area(1, step).back() == std::byte{1};
    return steps;
  };
  Progress& target = fake.ranks[1].progress;
  for (std::size_t pass = 0; pass < kSteps && landed() < kSteps; ++pass) {
    fake.pass_rank(0);
    const std::size_t before = landed();
    ASSERT_TRUE(target.begin(fake.now));
    target.advance();
    target.finish();
    EXPECT_LE(landed() - before, kSteps / 4);
  }
  EXPECT_EQ(landed(), kSteps);
}

TEST_F(StepHandler, AVerdictVolunteersOnlySoManyDecisions) {
  VoteLogWriter log(fake_.node, fake_.ranks[0].queues->vote_log, *std::make_unique<Slot>());
  VoteMessage decision;
  decision.header.is_last = 1;
  for (auto& context = decision.header.id.context; ++context < 20'000;) {
    log.note_vote(decision.header.id);
    log.note_decision(decision);
    if (context % 100 == 0) fake_.pass(control_);
  }
  // The others' heartbeats say that the network is slow.
  const Time now{fake_.now - started_};
  Heartbeat::Head head{{now, now}, now, {}, 0, 1};
  head.overload.distant_until = now + std::chrono::seconds(2);
  const Message heartbeat = Heartbeat::write(head, std::vector<Heartbeat::Entry>(3), 1024)[0];
  fake_.pass(control_, {fake_.sealed(1, kControl, {.kind = Kind::heartbeat}, heartbeat)});
  fake_.status.ended_local = 1;
  std::size_t bytes = 0;
  for (int pass = 0; pass < 8; ++pass, fake_.now += kBeatPeriod / 10) {
    for (const Sent& sent : of_kind(Kind::alarm, fake_.pass(control_)))
      bytes += sent.payload.size();
  }
  EXPECT_GT(bytes, 200 * sizeof(VoteHeader));
  EXPECT_LT(bytes, 4000 * sizeof(VoteHeader));
}

TEST_F(StepHandler, AVoteCountsOnceHoweverOftenItComes) {
  hand(1, 0, vote_of(1, 100));
  EXPECT_TRUE(vote_locally(0, 1).empty());
  EXPECT_EQ(vote_locally(1, 10).size(), 2);
  hand(1, 0, vote_of(1, 100));
  hand(1, 1, vote_of(1, 100));
  EXPECT_FALSE(is_decided());
  hand(2, 0, vote_of(2, 1000));
  fake_.pass_rank(1);
  EXPECT_EQ(result(0), 1111);
  EXPECT_EQ(result(1), 1111);
  EXPECT_EQ(steps_[0]->report(fake_.now).last_rank, 4);
}

TEST_F(StepHandler, AVoteForAnotherStepPhaseOrRoundDecidesNothing) {
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(1, 1));
  std::vector others(4, vote_of(2, 1));
  --others[0].header.id.step;
  ++others[1].header.id.step;
  others[2].header.phase = Phase::commit;
  ++others[3].header.round;
  for (std::uint64_t number = 0; const VoteMessage& other : others) hand(2, number++, other);
  EXPECT_FALSE(is_decided());
}

TEST_F(StepHandler, AMismatchNamesTheDissenterAndWaitsForTheClosingVote) {
  const std::array votes = disagree();
  for (const int node : {1, 2}) {
    EXPECT_FALSE(is_decided());
    hand(node, 1, votes[node - 1]);
  }
  ASSERT_TRUE(is_decided());
  EXPECT_EQ(steps_[0]->decision().header.dissenter, 5);
}

TEST_F(StepHandler, ANeighbourSeesADecisionOnlyOnceItsDepositsHaveLeft) {
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(1, 1));
  Message payload;
  vote_of(2, 1).write(payload);
  Progress& leader = fake_.ranks[0].progress;
  ASSERT_TRUE(leader.begin(fake_.now));
  leader.receive(fake_.sealed_for_rank(4, 0, {.kind = Kind::message}, payload), {});
  EXPECT_TRUE(leader.advance());
  fake_.pass_rank(1);
  EXPECT_NE(steps_[1]->state(), Step::State::decided);

  const auto kind = [](const Outgoing& each) { return each.header.kind; };
  EXPECT_EQ(std::ranges::count(leader.pending(), Kind::message, kind), 2);
  leader.finish();
  for (const int local : {0, 1}) fake_.pass_rank(local);
  EXPECT_EQ(result(1), 4);
}

TEST_F(StepHandler, KeepsNoDepositForATeamThatIsLongGone) {
  constexpr std::size_t kTeams = 1000;
  VoteMessage deposit = vote_of(1, 1);
  deposit.header.phase = Phase::deposit;
  const std::size_t before = mallinfo2().uordblks;
  for (std::size_t team = 0; team < kTeams; ++team) {
    ++deposit.header.id.context;
    Message message;
    deposit.write(message);
    ASSERT_TRUE(fake_.ranks[0].progress.steps().receive(2, message));
  }
  EXPECT_LT(mallinfo2().uordblks, before + kTeams * sizeof(VoteHeader));
}

TEST_F(StepHandler, AVoteStaysDecidedHoweverManyTeamsFollow) {
  Steps& steps = fake_.ranks[0].progress.steps();
  vote_locally(1, 1);
  const Message vote = vote_locally(0, 1).at(0).payload;
  fake_.status.misses_no_vote[1] = true;
  EXPECT_EQ(steps.stake_of(2, vote), Stake::needed);
  for (const int node : {1, 2}) hand(node, 0, vote_of(node, 1));
  fake_.pass_rank(0);
  ASSERT_TRUE(is_decided());
  steps.close(*steps_[0]);
  steps.forget(kStep.context);
  for (std::uint64_t team = 10; team < 1000; ++team) {
    steps.add(team, fake_.ranks[0].world);
    steps.forget(team);
  }
  EXPECT_EQ(steps.stake_of(2, vote), Stake::spent_vote);
}

/// Node 1 acknowledges neither a farewell to its rank 3 nor a later vote to its rank 2.
TEST_F(StepHandler, ALostVoteIsTimedFromTheStartBesideAFarewell) {
  const auto run = [&](Duration duration) {
    for (const Time end = fake_.now + duration; fake_.now < end; fake_.now += kBeatPeriod / 10)
      fake_.pass_rank(0);
  };
  for (const int node : {1, 2}) fake_.status.misses_no_vote[node] = true;
  Steps& steps = fake_.ranks[0].progress.steps();
  VoteHeader farewell = vote_for(kSum);
  farewell.id = {9, 1};
  farewell.arguments.planning = kFarewell;
  steps.add(farewell.id.context, std::make_shared<Membership>(fake_.job, 0, std::vector{0, 3}));
  steps.open(farewell).start({}, 0, fake_.now);
  run(std::chrono::seconds(1));

  vote_locally(1, 1);
  vote_locally(0, 1);
  for (const int node : {1, 2}) hand(node, 0, vote_of(node, 1));
  run(std::chrono::seconds(2));
  ASSERT_TRUE(is_decided());
  const std::atomic<PathSilence>& silence = fake_.ranks[0].queues->longest_silence;
  EXPECT_EQ(silence.load().milliseconds, 0);

  fake_.status.misses_no_vote[1] = false;
  run(kBeatPeriod);
  EXPECT_EQ(silence.load().peer, 2);
  EXPECT_GT(silence.load().milliseconds, 1800);
}

TEST_F(StepHandler, AMismatchThatAnAlarmOvertakesComesWithTheVerdict) {
  const std::array votes = disagree();
  hand(1, 1, votes[0]);
  // The node halts within the pass that decides, so the leader logs the decision and shows none.
  Message payload;
  votes[1].write(payload);
  Progress& leader = fake_.ranks[0].progress;
  ASSERT_TRUE(leader.begin(fake_.now));
  leader.receive(fake_.sealed_for_rank(4, 0, {.kind = Kind::message, .number = 1}, payload), {});
  fake_.status.ended_local = 2;
  fake_.pass(control_);
  leader.advance();
  EXPECT_FALSE(is_decided());

  fake_.status.threads[0].halted = 1;
  wait(std::chrono::seconds(6));
  for (const Step* step : steps_) {
    ASSERT_EQ(step->state(), Step::State::decided);
    EXPECT_EQ(step->decision().header.dissenter, 5);
  }
}

TEST_F(StepHandler, AfterAMinuteItSaysOnceWhoWaitsForWhom) {
  vote_locally(0, 1);
  hand(1, 0, vote_of(1, 1));
  const auto idle = [&](Duration time) {
    for (const Time end = fake_.now + time; fake_.now < end; fake_.now += kBeatPeriod)
      fake_.pass_rank(0);
  };
  idle(std::chrono::seconds(59));
  EXPECT_TRUE(fake_.ranks[0].log.empty());
  idle(std::chrono::minutes(3));
  using testing::HasSubstr;
  EXPECT_THAT(fake_.ranks[0].log,
              testing::ElementsAre(testing::AllOf(HasSubstr("allreduce step 7 waits for rank 1"),
                                                  HasSubstr("node 2 (ranks 4-5)"),
                                                  testing::Not(HasSubstr("node 1")))));

  // Slowness is no failure.
  vote_locally(1, 1);
  hand(2, 0, vote_of(2, 1));
  EXPECT_EQ(result(0), 4);
}

TEST_F(StepHandler, WithALaneThatNeverHaltsItShowsNoEndingAndMustDie) {
  wait(std::chrono::milliseconds(2100));  // The verdict waits for no node that is silent so long.
  fake_.status.ended_local = 2;
  wait(std::chrono::seconds(5));
  EXPECT_EQ(fake_.status.ending, NodeStatus::Ending::none);
  EXPECT_EQ(fake_.status.engine_must_die, 1);
  EXPECT_TRUE(control_.halted());
}

TEST_F(StepHandler, OnceAlarmedItDecidesNothingAndFailsOnlyAfterItsLanesHalt) {
  wait(std::chrono::milliseconds(2100));
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(1, 1));
  fake_.status.ended_local = 2;
  EXPECT_EQ(of_kind(Kind::alarm, fake_.pass(control_)).size(), 4)
      << "the cause and a summary, twice";
  hand(2, 0, vote_of(2, 1));
  wait(std::chrono::milliseconds(600));
  EXPECT_FALSE(control_.halted());

  halt_lane_and_expect_failure();
}

TEST_F(StepHandler, WithPeersInTouchALaneThatNeverHaltsStillMakesItDie) {
  hear_peers();
  fake_.status.ended_local = 2;
  fake_.pass(control_);
  agree_with_peers(std::chrono::seconds(1));
  EXPECT_EQ(fake_.status.ending, NodeStatus::Ending::none);
  EXPECT_EQ(fake_.status.engine_must_die, 1);
  EXPECT_TRUE(control_.halted());
}

TEST_F(StepHandler, WithPeersInTouchItDecidesNothingAndFailsOnlyAfterThemAndItsLanes) {
  hear_peers();
  vote_locally(0, 1);
  vote_locally(1, 1);
  hand(1, 0, vote_of(1, 1));
  fake_.status.ended_local = 2;
  fake_.pass(control_);
  hand(2, 0, vote_of(2, 1));
  wait(std::chrono::milliseconds(900));
  EXPECT_FALSE(control_.halted()) << "the peers have not answered";
  agree_with_peers(std::chrono::milliseconds(550));
  EXPECT_FALSE(control_.halted()) << "the lane has not halted";

  halt_lane_and_expect_failure();
}

/// A socket that gives one datagram at a time.
struct Backlog {
  std::vector<std::pair<Message, Duration>> receive(Time /*now*/) {
    if (unread.empty()) return {};
    return {{unread.pop(), {}}};
  }
  bool may_have_more() const { return !unread.empty(); }
  void send(std::span<const Outgoing> /*datagrams*/) {}

  Queue<Message> unread;
};

TEST_F(StepHandler, ARankInNoStepDoesNotSleepOnUnreadProbes) {
  Backlog socket;
  for (std::uint64_t number = 1; number < 20; ++number)
    socket.unread.push(fake_.sealed_for_rank(2, 0, {.kind = Kind::probe, .number = number}));
  while (fake_.ranks[0].progress.poll(fake_.now, socket)) {
  }
  EXPECT_FALSE(socket.may_have_more());
}

TEST_F(StepHandler, ABlockLandsOnlyInItsOwnOpenRegionAndOnlyOnce) {
  FakeNode::Rank& rank = fake_.ranks[0];
  std::uint64_t number = 0;
  const auto block = [&](std::uint64_t step, std::uint32_t source, std::uint64_t offset,
                         std::uint64_t size = 16, bool is_copy = false) {
    const std::uint64_t region =
        StepId{1, step}.region({.operation = operation_of(Pattern::alltoall), .bytes = size});
    hand_rank(2,
              {.kind = Kind::put,
               .flags = kEager,
               .number = is_copy ? number - 1 : number++,
               .address = {region, offset, source}},
              bytes_of(step));
  };
  auto& word = reinterpret_cast<std::uint64_t&>(rank.memory[FakeNode::kReceiveAt + 2 * 16 + 8]);
  const Message before = rank.snapshot();
  Step& stale = rank.open_alltoall({1, 4}, 16);
  fake_.pass_rank(0);
  rank.progress.steps().close(stale);
  Step& open = rank.open_alltoall({1, 5}, 16);
  fake_.pass_rank(0);
  block(4, 2, 8);
  block(6, 2, 8);
  block(5, 2, 8, 24);
  EXPECT_EQ(rank.queues->counts.rejected.get(), 0) << "stale, early, and of other arguments";
  block(5, 6, 0);
  block(5, 1, 0);
  block(5, 2, 9);
  EXPECT_EQ(rank.queues->counts.rejected.get(), 3)
      << "no member, a neighbour, and beyond its block";
  EXPECT_TRUE(rank.snapshot() == before);

  block(5, 2, 8);
  EXPECT_EQ(std::exchange(word, 0), 5);
  block(5, 2, 8, 16, true);
  EXPECT_EQ(word, 0);

  rank.progress.steps().close(open);
  rank.open_alltoall({1, 6}, 16);
  fake_.pass_rank(0);
  EXPECT_EQ(word, 6) << "the early block lands when its region opens";
}

}  // namespace
}  // namespace landfall::test
