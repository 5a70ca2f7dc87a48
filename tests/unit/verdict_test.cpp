#include <gtest/gtest.h>

#include <ctime>

#include "failure/failure_agreement.hpp"
#include "fake_node.hpp"

namespace landfall::test {
namespace {

/// A halted node that has voted on more than a mebibyte of reductions, each of a team of its own.
class LongVerdict : public testing::Test {
 protected:
  static constexpr int kTeams = 1200;
  static constexpr Arguments kSum{Operation::allreduce, 0, Scalar::u8, Reduction::sum, 0, 1024};

  LongVerdict() {
    for (std::uint64_t context = 1; context <= kTeams; ++context) {
      for (FakeNode::Rank& rank : fake_.ranks) {
        steps_.push_back(&rank.open({context, 1}, kSum));
        steps_.back()->start(Message(kSum.bytes), 0, fake_.now);
      }
      decisions_.push_back(
          {steps_.back()->vote(), Message(kSum.bytes, static_cast<std::byte>(context))});
    }
    pass();
    fake_.node.halt_lanes();
    ledger_.read_logs([](const VoteMessage&) {});
  }

  void pass() {
    for (const int local : {1, 0}) fake_.pass_rank(local);
  }
  std::clock_t cpu_time_of_passes() {
    const std::clock_t start = std::clock();
    for (int i = 0; i < 100; ++i) pass();
    return std::clock() - start;
  }

  FakeNode fake_{0, 2, 1, 2 * sizeof(Slot) * kTeams};
  VoteLedger ledger_{fake_.node};
  std::vector<Step*> steps_;
  std::vector<VoteMessage> decisions_;
};

TEST_F(LongVerdict, ReachesEveryStepThatWasDecided) {
  ASSERT_EQ(ledger_.undecided().size(), kTeams);
  ledger_.publish_verdict(std::span(decisions_).subspan(1));
  pass();
  for (std::size_t i = 0; i < steps_.size(); ++i) {
    ASSERT_EQ(steps_[i]->state() == Step::State::decided, i >= 2) << "team " << 1 + i / 2;
    if (i < 2) continue;
    ASSERT_EQ(steps_[i]->decision().values, decisions_[i / 2].values);
  }
}

TEST_F(LongVerdict, DoesNotSlowThePassesOfStepsThatFailed) {
  const std::clock_t before = cpu_time_of_passes();
  ledger_.publish_verdict(std::span(decisions_).first(kTeams / 2));
  pass();
  EXPECT_LT(cpu_time_of_passes(), 10 * before + CLOCKS_PER_SEC / 20);
}

/// Node 0 of three decides a step, and the job runs on for ten minutes.
class OldDecision : public testing::Test {
 protected:
  static constexpr StepId kStep{1, 7};

  /// Whether node 1 can still learn it, if the heartbeats of nodes 1 and 2 have had these marks.
  bool is_remembered(std::array<std::uint8_t, 2> marks) {
    VoteMessage decision{vote_for({}), {}};
    decision.header.id = kStep;
    decision.header.is_last = 1;
    const Slot slot{};
    VoteLogWriter log(fake_.node, fake_.ranks[0].queues->vote_log, slot);
    log.note_vote(kStep);
    log.note_decision(decision);
    for (int left = 6000; left > 0; --left) beat(marks);
    EXPECT_FALSE(fake_.node.has_halted());

    FailureAgreement asker(fake_.job, 1, 1024);
    asker.raise({Code::rank_died, 4, 2, {}}, {0, 1}, fake_.now);
    asker.join({kStep});
    for (int left = 20; left > 0; --left, fake_.now += std::chrono::milliseconds(10)) {
      std::vector<Message> alarms;
      asker.poll(fake_.now, [&](int to, Bytes alarm) {
        if (to == 0) alarms.push_back(seal(1, Kind::alarm, alarm));
      });
      for (const Sent& alarm : of_kind(Kind::alarm, fake_.pass(control_, alarms))) {
        if (alarm.peer == 1) asker.receive(0, alarm.payload, fake_.now);
      }
    }
    EXPECT_TRUE(asker.is_heard());
    return !asker.decisions().empty();
  }

 private:
  void beat(std::array<std::uint8_t, 2> marks) {
    fake_.now += kBeatPeriod;
    fake_.beat();
    fake_.status.threads[0].ran_at = fake_.now;
    const Time now{fake_.now - started_};
    std::vector<Message> heartbeats;
    for (const int node : {1, 2}) {
      std::vector<Heartbeat::Entry> table(3, Heartbeat::kUnknownAge);
      table[0] = 0;
      const Heartbeat::Head head{{now, now}, now, {}, 0, 1, 0, marks[node - 1]};
      heartbeats.push_back(seal(node, Kind::heartbeat, Heartbeat::write(head, table, 1024)[0]));
    }
    fake_.pass(control_, heartbeats);
  }
  Message seal(int from, Kind kind, Bytes payload) {
    const auto stamp = QueueMeter::wall_stamp(fake_.status, fake_.now);
    return fake_.sealed(from, kControl, {.kind = kind, .number = ++number_, .wall_stamp = stamp},
                        payload);
  }

  FakeNode fake_{0, 3};
  Time started_ = fake_.now;
  Control control_{fake_.node, fake_.uplink, fake_.now};
  std::uint64_t number_ = 0;
};

TEST_F(OldDecision, IsKeptForALeaderThatDoesNotRead) {
  EXPECT_TRUE(is_remembered({Heartbeat::kUndecided | Heartbeat::kBehind, 0}));
}

TEST_F(OldDecision, IsKeptForALeaderThatWaitsForOneThatDoesNotRead) {
  EXPECT_TRUE(is_remembered({Heartbeat::kUndecided, Heartbeat::kBehind}));
}

TEST_F(OldDecision, IsNotKeptForALeaderThatOnlyWaitsForALateRank) {
  EXPECT_FALSE(is_remembered({Heartbeat::kUndecided, 0}));
}

TEST_F(OldDecision, IsNotKeptForANodeThatIsOnlyBusy) {
  EXPECT_FALSE(is_remembered({Heartbeat::kBehind, 0}));
}

/// Five engines, whose alarms arrive only where a test says.
class AgreedVerdict : public testing::Test {
 protected:
  static constexpr StepId kStep{1, 7};
  using Links = std::set<std::pair<int, int>>;

  AgreedVerdict() {
    for (int node = 0; node < 5; ++node) engines_.emplace_back(fake_.job, node, 1024);
  }

  static Links among(const std::vector<int>& nodes) {
    Links links;
    for (const int from : nodes) {
      for (const int to : nodes) links.emplace(from, to);
    }
    return links;
  }
  void decide(int node, Operation operation = Operation::barrier) {
    VoteMessage decision{vote_for({.operation = operation}), {}};
    decision.header.id = kStep;
    decision.header.is_last = 1;
    engines_[node].remember(decision, fake_.now, fake_.now);
  }
  void halt(int node, const std::vector<int>& in_touch, const std::vector<StepId>& doubts) {
    engines_[node].raise({Code::rank_died, 0, 0, {}}, in_touch, fake_.now);
    engines_[node].join(doubts);
  }
  /// Returns the senders whose verdict stands after a second.
  std::set<int> run(const Links& links) {
    std::set<int> standing;
    for (int left = 100; left > 0; --left, fake_.now += std::chrono::milliseconds(10)) {
      standing.clear();
      for (int from = 0; from < std::ssize(engines_); ++from) {
        if (engines_[from].raised() && engines_[from].poll(fake_.now, sender(from, links)))
          standing.insert(from);
      }
    }
    return standing;
  }
  FailureAgreement::Send sender(int from, const Links& links) {
    return [=, this](int to, Bytes alarm) {
      if (links.contains({from, to})) engines_[to].receive(from, alarm, fake_.now);
    };
  }
  bool commits(int node) const { return !engines_[node].decisions().empty(); }

  FakeNode fake_{0, 5};
  std::vector<FailureAgreement> engines_;
};

TEST_F(AgreedVerdict, NeedsAMajorityThatHeldOneState) {
  decide(0);
  for (const int node : {0, 1, 2}) halt(node, {0, 1, 2}, {kStep});
  for (const int node : {3, 4}) halt(node, {3, 4}, {kStep});
  run(among({0, 1}));
  EXPECT_FALSE(engines_[0].is_agreed() || engines_[1].is_agreed());
  EXPECT_EQ(run(among({0, 1, 2, 3, 4})).size(), 5);
  for (const int node : {0, 1, 2}) EXPECT_TRUE(engines_[node].is_agreed() && commits(node));
  for (const int node : {3, 4}) EXPECT_FALSE(engines_[node].is_agreed());
}

TEST_F(AgreedVerdict, IsNotClaimedByHalfOfTheNodes) {
  const FakeNode four(0, 4);
  engines_.clear();
  for (int node = 0; node < 4; ++node) engines_.emplace_back(four.job, node, 1024);
  decide(0);
  for (const int node : {0, 1}) halt(node, {0, 1}, {kStep});
  for (const int node : {2, 3}) halt(node, {2, 3}, {kStep});
  EXPECT_EQ(run({{0, 1}, {1, 0}, {2, 3}, {3, 2}}).size(), 4);
  EXPECT_NE(commits(1), commits(2));
  EXPECT_FALSE(engines_[1].is_agreed() || engines_[2].is_agreed());
}

TEST_F(AgreedVerdict, DoesNotNeedAMemberThatHasDied) {
  decide(0);
  for (const int node : {0, 1, 2}) halt(node, {0, 1, 2, 3}, {kStep});
  EXPECT_TRUE(run(among({0, 1, 2})).empty());
  for (const int node : {0, 1, 2}) {
    EXPECT_FALSE(engines_[0].is_agreed());
    engines_[node].sign();
    run(among({0, 1, 2}));
  }
  for (const int node : {0, 1, 2}) EXPECT_TRUE(engines_[node].is_agreed() && commits(node));
}

/// Node 2 is deaf. Two pairs that do not hear each other both have it as their third member.
TEST_F(AgreedVerdict, DoesNotCountAnEngineThatSettledAloneForTwoMajorities) {
  decide(0);
  for (const int node : {0, 1}) halt(node, {0, 1, 2}, {});
  halt(2, {}, {});
  for (const int node : {3, 4}) halt(node, {2, 3, 4}, {kStep});
  engines_[2].withdraw(sender(2, among({0, 1, 2, 3, 4})));
  EXPECT_EQ(run({{0, 1}, {1, 0}, {3, 4}, {4, 3}}).size(), 5);
  EXPECT_FALSE(commits(3)) << "the step has succeeded on node 0";
  EXPECT_FALSE(engines_[0].is_agreed() || engines_[3].is_agreed());
}

/// Node 2 signs that the step is undecided, and then takes the decision from an outsider.
TEST_F(AgreedVerdict, CountsOnlyTheFirstStateThatAMemberSigns) {
  decide(3);
  for (const int node : {0, 1, 2}) halt(node, {0, 1, 2}, {kStep});
  halt(3, {}, {kStep});
  for (const int node : {0, 1, 2}) engines_[node].sign();
  run({{0, 1}, {1, 0}, {2, 0}});
  ASSERT_TRUE(engines_[0].is_agreed() && !commits(0));
  engines_[0].withdraw(sender(0, {}));
  run({{3, 2}});
  EXPECT_TRUE(run(among({0, 1, 2})).contains(1) && commits(1));
  for (const int node : {0, 1, 2}) engines_[node].sign();
  run(among({0, 1, 2}));
  EXPECT_FALSE(engines_[1].is_agreed());
}

/// Node 0 settles on what node 2 has shown it. Node 2 then takes the decision from an outsider, and
/// a majority is asked to sign that.
TEST_F(AgreedVerdict, HasNoWitnessThatMayStillFollowAnOutsider) {
  decide(4);
  for (const int node : {0, 1, 2, 3}) halt(node, {0, 1, 2, 3}, {kStep});
  halt(4, {}, {kStep});
  run({{0, 1}, {1, 0}, {0, 3}, {3, 0}, {2, 0}});
  ASSERT_TRUE(engines_[0].is_agreed() && !commits(0));
  run({{4, 2}});
  run(among({1, 2, 3}));
  for (const int node : {1, 2, 3}) engines_[node].sign();
  run(among({1, 2, 3}));
  EXPECT_TRUE(commits(1) && !engines_[1].is_agreed());
}

TEST_F(AgreedVerdict, DoesNotSignTheDecisionToLeave) {
  decide(0, Operation::leave);
  for (const int node : {0, 1, 2}) halt(node, {0, 1, 2, 3}, {kStep});
  run(among({0, 1, 2}));
  for (const int node : {0, 1, 2}) engines_[node].sign();
  run(among({0, 1, 2}));
  EXPECT_TRUE(commits(1) && !engines_[1].is_agreed());
}

TEST_F(AgreedVerdict, IsNotClaimedByANodeThatHasForgottenItsDecision) {
  decide(0);
  engines_[0].forget_older_than(fake_.now + std::chrono::minutes(1));
  halt(0, {0, 1, 2}, {});
  for (const int node : {1, 2}) halt(node, {0, 1, 2}, {kStep});
  engines_[1].date(kStep, fake_.now);
  run(among({0, 1, 2}));
  EXPECT_TRUE(engines_[1].is_agreed() && !commits(1));
  EXPECT_FALSE(engines_[0].is_agreed());
}

/// Its filter of forgotten steps is full. Node 1 asks, and node 2 passes the question on.
TEST_F(AgreedVerdict, OutlastsAMillionTeams) {
  const Time last_team = fake_.now;
  const Time later = last_team + std::chrono::minutes(1);
  VoteMessage decision{vote_for({.operation = Operation::barrier}), {}};
  for (const int node : {0, 1}) {
    for (auto& context = decision.header.id.context = 1000; context < 1'000'000; ++context) {
      engines_[node].remember(decision, last_team, last_team);
      engines_[node].forget_older_than(later);
    }
  }
  std::vector<StepId> doubts;
  for (std::uint64_t context = 1; context < 6; ++context) doubts.push_back({context, 1});
  for (const int node : {0, 1, 2})
    halt(node, {0, 1, 2}, node == 1 ? doubts : std::vector<StepId>());
  for (const StepId& id : doubts) engines_[1].date(id, later);
  run({{0, 2}, {2, 0}, {1, 2}, {2, 1}});
  for (const int node : {0, 1, 2}) EXPECT_TRUE(engines_[node].is_agreed()) << node;
}

/// A full port drops the floods between two members for a second, near the deadline.
TEST_F(AgreedVerdict, RefusesOnlyAMemberWhoseHeartbeatsHaveStoppedToo) {
  for (const int node : {0, 1, 2})
    engines_[node].raise({Code::rank_died, 0, 0, {}}, {0, 1, 2}, fake_.now);
  const Links links = {{0, 1}, {1, 0}, {0, 2}, {2, 0}};
  run(links);
  for (const int node : {1, 2}) {
    engines_[node].refuse_latecomers();
    engines_[node].join({kStep});
  }
  for (int beat = 0; beat < 10; ++beat, fake_.now += kBeatPeriod)
    engines_[1].on_heartbeat(0, fake_.now);
  engines_[2].on_heartbeat(0, fake_.now);
  decide(0);
  engines_[0].join({kStep});
  run(links);
  EXPECT_TRUE(commits(1));
  EXPECT_FALSE(commits(2));
}

TEST(VerdictState, KeepsItsSetsApartOnTheWire) {
  for (const int nodes : {3, 5, kMaxNodes}) {
    VerdictState state{7, {}, {}, {}, {}};
    state.members.set(0).set(1).set(nodes - 1);
    state.holders.set(1).set(nodes - 1);
    state.witnesses.set(nodes - 1);
    Message message;
    state.write(message, nodes);
    EXPECT_FALSE(VerdictState::read(Bytes(message).first(message.size() - 1), nodes));
    EXPECT_TRUE(VerdictState::read(message, nodes).value().signers.none());
    message.clear();
    state.signers.set(0).set(nodes - 1);
    state.write(message, nodes);
    const VerdictState copy = VerdictState::read(message, nodes).value();
    EXPECT_TRUE(copy.witnesses == state.witnesses && copy.digest == 7 &&
                copy.members == state.members && copy.holders == state.holders &&
                copy.signers == state.signers);
  }
}

/// How many alarms node 0 sends in 0.6 s to a node whose heartbeats took `delay`, and of whose
/// floods only the first and the third arrive.
std::size_t alarms_after_a_loss(Duration delay) {
  FakeNode fake(0, 3);
  Control control(fake.node, fake.uplink, fake.now);
  std::uint64_t number = 0;
  const auto seal = [&](int from, Kind kind, Bytes payload) {
    const auto stamp = QueueMeter::wall_stamp(fake.status, fake.now - delay);
    return fake.sealed(from, kControl, {.kind = kind, .number = ++number, .wall_stamp = stamp},
                       payload);
  };
  const Time started = fake.now;
  for (int left = 10; left > 0; --left) {
    fake.now += kBeatPeriod;
    fake.beat();
    const Time sent{fake.now - started - delay};
    const Time wall = fake.now + fake.status.wall_offset.load() - delay;
    const std::vector<Heartbeat::Entry> table(3, 0);
    const Heartbeat::Head head{{sent, wall}, sent, {}, 0, 1, 0, 0};
    fake.pass(control, {seal(1, Kind::heartbeat, Heartbeat::write(head, table, 1024)[0])});
  }

  FailureAgreement other(fake.job, 1, 1024);
  other.raise({Code::rank_died, 4, 2, {}}, {0, 1}, fake.now);
  std::size_t count = 0;
  for (int flood = 1; flood <= 20; ++flood, fake.now += std::chrono::milliseconds(30)) {
    std::vector<Message> alarms;
    other.poll(fake.now, [&](int to, Bytes alarm) {
      if (to == 0 && (flood == 1 || flood == 3)) alarms.push_back(seal(1, Kind::alarm, alarm));
    });
    for (const Sent& alarm : of_kind(Kind::alarm, fake.pass(control, alarms)))
      count += alarm.peer == 1 ? 1 : 0;
  }
  return count;
}

TEST(LossyVerdict, KeepsFloodingAContactThatDoesNotAnswer) {
  EXPECT_GE(alarms_after_a_loss(std::chrono::milliseconds(60)), 19U);
}

/// Node 0 has 60 large decisions. Its contacts ask for them, get none, and lose every other flood.
TEST(LossyVerdict, RepairsAtOnePaceForAllContacts) {
  FakeNode fake(0, 8);
  std::vector<FailureAgreement> engines;
  std::vector<StepId> steps;
  for (std::uint64_t context = 1; context <= 60; ++context) steps.push_back({context, 1});
  for (int node = 0; node < 8; ++node) {
    FailureAgreement& engine = engines.emplace_back(fake.job, node, 1024);
    engine.raise({Code::rank_died, 0, 0, {}}, {0, 1, 2, 3, 4, 5, 6, 7}, fake.now);
    engine.join(steps);
  }
  for (const StepId& id : steps) {
    VoteMessage decision{{}, Message(kMaxVoteValues)};
    decision.header.id = id;
    engines[0].remember(decision, fake.now);
  }

  std::map<int, std::size_t> bytes;  // By contact, in the last second.
  for (int tick = 0; tick < 150; ++tick, fake.now += std::chrono::milliseconds(10)) {
    if (tick == 50) bytes.clear();
    engines[0].poll(fake.now, [&](int to, Bytes alarm) { bytes[to] += alarm.size(); });
    for (int node = 1; node < 8; ++node) {
      engines[node].poll(fake.now, [&](int to, Bytes alarm) {
        if (to == 0 && tick % 2 == 0) engines[0].receive(node, alarm, fake.now);
      });
    }
  }
  ASSERT_EQ(bytes.size(), 5);
  for (const auto& [contact, sent] : bytes) {
    EXPECT_GT(sent, 80'000) << contact;
    EXPECT_LT(sent, 110'000) << contact;
  }
}

/// Node 0 has 20 large decisions that only node 1 needs, and a port has overflowed.
class ChokedVerdict : public AgreedVerdict {
 protected:
  static constexpr std::size_t kSteps = 20;

  ChokedVerdict() {
    std::vector<StepId> steps;
    for (std::uint64_t context = 1; context <= kSteps; ++context) {
      VoteMessage decision{{}, Message(kMaxVoteValues, static_cast<std::byte>(context))};
      decision.header.id = steps.emplace_back(StepId{context, 1});
      decision.header.value_bytes = kMaxVoteValues;
      decision.header.is_last = 1;
      engines_[0].remember(decision, fake_.now);
    }
    for (const int node : {0, 1, 2, 3}) {
      halt(node, {0, 1, 2, 3}, node == 1 ? steps : std::vector<StepId>());
      engines_[node].choke({});
    }
  }
};

TEST_F(ChokedVerdict, SendsDecisionsOnlyToTheNodeThatNeedsThem) {
  run(among({0, 1, 2, 3}));
  EXPECT_EQ(run(among({0, 1, 2, 3})).size(), 4);
  ASSERT_EQ(engines_[1].decisions().size(), kSteps);
  for (const VoteMessage& decision : engines_[1].decisions()) {
    const auto value = static_cast<std::byte>(decision.header.id.context);
    EXPECT_EQ(decision.values, Message(kMaxVoteValues, value));
  }
  EXPECT_FALSE(commits(2) || commits(3));
  for (const int node : {0, 1, 2, 3}) EXPECT_TRUE(engines_[node].is_agreed());
}

TEST_F(ChokedVerdict, FetchesDecisionsAroundDeadLinks) {
  // Node 1 hears the holder, but its requests get there only through nodes 2 and 3.
  const Links links = {{0, 1}, {1, 2}, {2, 1}, {2, 3}, {3, 2}, {3, 0}, {0, 3}};
  for (int second = 0; second < 4; ++second) run(links);
  EXPECT_EQ(engines_[1].decisions().size(), kSteps);
  EXPECT_TRUE(engines_[1].is_agreed());
}

TEST_F(ChokedVerdict, NeitherStandsNorIsAgreedWhereADecisionIsMissing) {
  // The holder is heard, but gets no request.
  engines_[0].volunteer(kSteps);
  Links links = among({1, 2, 3});
  links.emplace(0, 1);
  run(links);
  for (const int node : {1, 2, 3}) engines_[node].sign();
  EXPECT_TRUE(run(links).empty());
  EXPECT_TRUE(engines_[2].is_agreed());
  EXPECT_FALSE(engines_[1].is_agreed());
}

TEST(FloodPace, WaitsForAsLongAsTheQueueAndSpeedsUpOnlyOnArrivals) {
  using std::chrono::milliseconds;
  FloodPace pace(std::chrono::seconds(1));
  pace.on_queueing(milliseconds(400));
  pace.on_flood();
  EXPECT_EQ(pace.period(), FloodPace::kUsualPeriod) << "a queue that drops nothing";
  pace.choke(FloodPace::kUsualPeriod);
  for (int flood = 0; flood < 20; ++flood) pace.on_flood();
  EXPECT_GE(pace.period(), milliseconds(400));
  for (int flood = 0; flood < 20; ++flood) {
    pace.on_queueing({});
    pace.on_flood();
  }
  EXPECT_EQ(pace.period(), FloodPace::kUsualPeriod);
  EXPECT_GE(pace.slowest(), milliseconds(400));
}

TEST(OverflowMeter, NeedsBothLossesAndAQueue) {
  const auto overflows = [](int lost_of_five, Duration queueing) {
    OverflowMeter sender(2);
    OverflowMeter receiver(2);
    for (int index = 0; index < 100; ++index) {
      const OverflowMeter::Tally tally = sender.count(1, true);
      if (index % 5 >= lost_of_five) receiver.on_arrival(0, tally, queueing, {});
    }
    return receiver.overflow({}).has_value();
  };
  EXPECT_TRUE(overflows(1, std::chrono::milliseconds(200)));
  EXPECT_FALSE(overflows(0, std::chrono::seconds(2)));
  EXPECT_FALSE(overflows(2, {}));
  EXPECT_TRUE(overflows(4, {})) << "unless nearly all is lost";
}

TEST(ShortLivedTeams, WithinANodeLeaveNothingToRemember) {
  FakeNode fake(0, 1);
  for (FakeNode::Rank& rank : fake.ranks) rank.open({7, 1}, Arguments{}).start({}, 0, fake.now);
  for (const int local : {1, 0}) fake.pass_rank(local);
  ASSERT_EQ(fake.ranks[0].progress.steps().decided(), 1);
  VoteLedger(fake.node).read_logs([](const VoteMessage&) { ADD_FAILURE(); });
}

TEST(ShortLivedTeams, DoNotSlowTheBeats) {
  const FakeNode fake(0, 3);
  FailureAgreement agreement(fake.job, 0, 1024);
  const std::clock_t start = std::clock();
  VoteMessage decision;
  for (auto& context = decision.header.id.context; context < 50'000; ++context)
    agreement.remember(decision, fake.now);
  const std::clock_t remembered = std::clock();
  for (int beat = 0; beat < 1000; ++beat) agreement.forget_older_than(fake.now);
  EXPECT_LE(std::clock() - remembered, remembered - start);
}

}  // namespace
}  // namespace landfall::test
