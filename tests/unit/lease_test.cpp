#include <gtest/gtest.h>

#include "failure/diagnosis.hpp"
#include "failure/watchdog.hpp"
#include "fake_node.hpp"
#include "transport/udp/queue_meter.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// Node 0 of three, whose ranks and lane run, and whose heartbeats the test writes.
class LeaseOfNode : public testing::Test {
 protected:
  /// From a node that has just heard everybody.
  Message heartbeat() const {
    const Time now{fake_.now - started_};
    return Heartbeat::write({{now, now}, now, {}, 0, 1}, std::vector<Heartbeat::Entry>(3), 1024)[0];
  }
  void run(Duration time, const std::function<void()>& each_beat, bool ranks_run = true) {
    for (const Time end = fake_.now + time; fake_.now < end;) {
      fake_.now += kBeatPeriod;
      if (ranks_run) fake_.beat();
      fake_.status.threads[0].ran_at = fake_.now;
      lease_.look(fake_.now);
      each_beat();
      lease_.beat();
    }
  }
  void count_late(Duration delay) {
    lane_.late.add();
    lane_.late_ms.add(delay / 1ms);
  }
  bool is_alarmed() const { return diagnose(fake_.node, lease_).has_value(); }

  FakeNode fake_{0, 3};
  Time started_ = fake_.now;
  Counts& lane_ = fake_.status.threads[0].counts;
  NodeLease lease_{fake_.node, fake_.now};
};

TEST_F(LeaseOfNode, IsRenewedByNewHeartbeatsAndNotByCopies) {
  run(10s, [&] { EXPECT_TRUE(lease_.on_heartbeat(1, heartbeat())); });
  EXPECT_EQ(lease_.oldest_age(), 0s);
  const Message last = heartbeat();
  run(3s, [&] { EXPECT_TRUE(lease_.on_heartbeat(1, last)); });
  EXPECT_EQ(lease_.oldest_age(), 3s);
  EXPECT_FALSE(lease_.vitals().is_hearing());
  EXPECT_TRUE(is_alarmed());
}

TEST_F(LeaseOfNode, TakesNoWaitForACoreForDistance) {
  constexpr Duration kDelay = 200ms;
  const auto hear_late = [&](Duration held) {
    const Time sent{fake_.now - started_ - kDelay};
    const std::vector<Heartbeat::Entry> ages(3);
    lease_.on_heartbeat(1, Heartbeat::write({{sent, sent}, sent, {}, 0, 1}, ages, 1024)[0],
                        {.held = held});
  };
  run(1s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  run(2s, [&] { hear_late(kDelay); });
  EXPECT_EQ(lease_.slowness(), Slowness::none);
  run(2s, [&] { hear_late({}); });
  EXPECT_EQ(lease_.slowness(), Slowness::distant);
}

TEST_F(LeaseOfNode, LetsNoBallotGoOnAfterALongPauseUntilItsEchoIsFresh) {
  const auto echo = [&](Time date, bool has_halted) {
    lease_.renew_sign_of_life();
    Heartbeat::Head head{lease_.clock().reading(), date, {}, 0, 1};
    head.has_halted = has_halted ? 1 : 0;
    const std::vector ages(3, Heartbeat::age_entry(head.sent.job - date));
    EXPECT_TRUE(lease_.on_heartbeat(1, Heartbeat::write(head, ages, 1024)[0]));
  };
  const auto echo_afresh = [&] { echo(lease_.clock().now(), false); };
  for (const bool engine_runs : {false, true}) {
    run(10s, echo_afresh);
    EXPECT_GT(lease_.votes_until(), fake_.now + 1s);
    EXPECT_LE(lease_.votes_until(), fake_.now + 2s);
    const Time before = lease_.clock().now();
    engine_runs ? run(
                      1min, [] {}, false)
                : void(fake_.now += 1min);
    run(500ms, [&] { echo(before, false); });
    run(500ms, [&] { echo(lease_.clock().now(), true); });
    EXPECT_LT(lease_.votes_until(), fake_.now);
    run(100ms, echo_afresh);
    EXPECT_GT(lease_.votes_until(), fake_.now) << "a job that was suspended as a whole resumes";
  }
}

TEST_F(LeaseOfNode, CountsTwoSecondsInWhichItsRanksWerePausedAndItHeardNobody) {
  run(10s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  run(
      2s, [] {}, false);
  EXPECT_EQ(lease_.oldest_age(), 2s);
  EXPECT_TRUE(lease_.is_unheard());
  run(
      1min, [] {}, false);
  EXPECT_LE(lease_.oldest_age(), 2s + kLongestGap) << "the whole job may be suspended";
  EXPECT_FALSE(is_alarmed());
  EXPECT_FALSE(lease_.is_unheard());
}

TEST_F(LeaseOfNode, CountsWhatANodeWithAnOlderClockCountsWhileItsOwnRanksArePaused) {
  run(10s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  const auto hear_clock_that_is_behind = [&] {
    const Time wall{fake_.now - started_};
    const Heartbeat::Head head{{wall - 5s, wall, Time(10s)}, {}, {}};
    lease_.on_heartbeat(1, Heartbeat::write(head, std::vector(3, Heartbeat::kUnknownAge), 1024)[0]);
  };
  run(2s, hear_clock_that_is_behind, false);
  EXPECT_EQ(lease_.clock().now(), Time(12s));
}

TEST_F(LeaseOfNode, OutlastsAQueueThatAHarmlessCutHides) {
  run(3s, [&] { count_late(fake_.now - started_); });
  run(2s, [] {});
  EXPECT_FALSE(is_alarmed());
}

TEST_F(LeaseOfNode, AllowsItsEchoOnlyOneQueueWhileHeartbeatsComeInTime) {
  run(6s, [&] {
    count_late(2s);
    const Time now{fake_.now - started_};
    const std::vector<Heartbeat::Entry> ages = {Heartbeat::kUnknownAge, 0, 0};
    lease_.on_heartbeat(1, Heartbeat::write({{now, now}, now, {}, 0, 1}, ages, 1024)[0]);
  });
  EXPECT_EQ(lease_.age(0), 4s);
}

TEST_F(LeaseOfNode, IsNotAloneWhileANewQueueHasYetToShow) {
  run(10s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  run(2700ms, [] {});
  run(400ms, [&] { count_late(400ms); });
  EXPECT_FALSE(is_alarmed());
}

TEST_F(LeaseOfNode, WaitsOutItsLeaseAfterASignOfAQueue) {
  run(10s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  run(2s, [] {});
  run(300ms, [&] { count_late(400ms); });
  run(1700ms, [] {});
  EXPECT_FALSE(is_alarmed());
  run(400ms, [] {});
  EXPECT_TRUE(is_alarmed());
}

TEST_F(LeaseOfNode, HearsThroughAQueueAsSoonAsItBelievesInIt) {
  run(2s, [] {});
  run(600ms, [&] { count_late(400ms); });
  EXPECT_TRUE(lease_.vitals().is_hearing());
}

TEST_F(LeaseOfNode, TellsOfAnOverloadThoughItsClockLagsAfterAPause) {
  FakeNode other{1, 3};
  NodeLease running{other.node, other.now};
  fake_.now += 2s;
  run(1s, [&] {
    count_late(1s);
    lane_.queued.add();
  });
  for (const Time end = other.now + 3s; other.now < end;) {
    other.now += kBeatPeriod;
    other.beat();
    running.look(other.now);
  }
  ASSERT_GT(running.clock().now(), lease_.clock().now() + 1s);
  running.on_heartbeat(0, lease_.heartbeat(1024)[0]);
  EXPECT_TRUE(running.overload().is_overloaded());
}

TEST_F(LeaseOfNode, SparesALongQueueItsFullProbesThroughALull) {
  run(5s, [&] {
    lease_.on_heartbeat(1, heartbeat());
    count_late(4s);
    lane_.queued.add();
  });
  run(2s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  EXPECT_TRUE(fake_.status.is_spared[1]);
  run(1s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  EXPECT_FALSE(fake_.status.is_spared[1]);
}

TEST_F(LeaseOfNode, SparesASilentNodeItsFullProbes) {
  run(10s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  run(2s, [&] {
    const Time now{fake_.now - started_};
    const std::vector<Heartbeat::Entry> ages = {0, 0, Heartbeat::kUnknownAge};
    lease_.on_heartbeat(1, Heartbeat::write({{now, now}, now, {}, 0, 1}, ages, 1024)[0]);
  });
  EXPECT_FALSE(fake_.status.is_spared[1]);
  EXPECT_TRUE(fake_.status.is_spared[2]);
  run(kBeatPeriod, [&] { lease_.on_heartbeat(1, heartbeat()); });
  EXPECT_FALSE(fake_.status.is_spared[2]);
}

TEST_F(LeaseOfNode, RankShowsItselfAtOnceAfterAPauseInItsFirstBeat) {
  Watchdog watchdog(fake_.job, 0, fake_.status, *fake_.ranks[0].queues, fake_.now);
  EXPECT_EQ(watchdog.beat(fake_.now), fake_.now + kBeatPeriod);
  EXPECT_EQ(watchdog.beat(fake_.now + 2s), fake_.now + 2s + kUrgentBeatPeriod);
}

TEST_F(LeaseOfNode, AllowsForStartUpOnlyUntilAnEngineHasBeenHeard) {
  fake_.job.join_limit = 20s;
  NodeLease starting(fake_.node, fake_.now);
  const auto beat = [&] {
    starting.look(fake_.now);
    starting.beat();
  };
  run(10s, beat);
  starting.on_heartbeat(1, Heartbeat::write({}, std::vector(3, Heartbeat::kUnknownAge), 1024)[0]);
  run(2900ms, beat);
  EXPECT_FALSE(diagnose(fake_.node, starting));
  run(100ms, beat);
  const Cause cause = diagnose(fake_.node, starting).value_or(Cause{});
  EXPECT_EQ(cause.code, Code::node_silent);
  EXPECT_EQ(cause.node, 1);
}

TEST_F(LeaseOfNode, RefusesAMalformedHeartbeat) {
  Message cut_short = heartbeat();
  cut_short.pop_back();
  EXPECT_FALSE(lease_.on_heartbeat(1, cut_short));
  const std::vector<Heartbeat::Entry> too_many(
      3 + fake_.status.leavers.parts(fake_.job.ranks).size() + 1);
  EXPECT_FALSE(lease_.on_heartbeat(1, Heartbeat::write({}, too_many, 1024)[0]));
  EXPECT_FALSE(lease_.on_heartbeat(0, heartbeat()));
}

TEST_F(LeaseOfNode, OutlastsAQueueButNotItsEnd) {
  run(20s, [&] {
    count_late(fake_.now - started_);
    lane_.queued.add();
  });
  EXPECT_FALSE(is_alarmed());
  EXPECT_TRUE(lease_.overload().is_overloaded());
  run(3s, [] {});
  EXPECT_TRUE(is_alarmed());
  EXPECT_FALSE(lease_.overload().is_overloaded());
}

TEST_F(LeaseOfNode, TakesOneBurstOfLateDatagramsForNoQueue) {
  run(1s, [] {});
  run(2 * kBeatPeriod, [&] { count_late(2s); });
  EXPECT_EQ(lease_.queue(), 0s);
}

TEST_F(LeaseOfNode, IsOverloadedByAReaderThatReadsButNeverCatchesUp) {
  const auto is_overloaded_if = [&](bool reads, bool drains) {
    run(3s, [&] {
      lane_.reads.add(reads ? 1 : 0);
      lane_.drains.add(drains ? 1 : 0);
      lease_.on_heartbeat(1, heartbeat());
    });
    return fake_.status.is_spared[2].load();
  };
  EXPECT_TRUE(is_overloaded_if(true, false));
  EXPECT_FALSE(is_overloaded_if(true, true));
  EXPECT_FALSE(is_overloaded_if(false, false)) << "one that is stuck is not slow";
}

TEST_F(LeaseOfNode, TakesALaneThatWaitsForARanksMemoryForASlowReader) {
  ThreadStatus& lane = fake_.status.threads[0];
  lane_.reads.add();
  const auto run_without_lane = [&](Duration time, bool is_held) {
    for (const Time end = fake_.now + time; fake_.now < end;) {
      fake_.now += kBeatPeriod;
      fake_.beat();
      if (is_held) lane.held_at = fake_.now;
      lease_.look(fake_.now);
      lease_.on_heartbeat(1, heartbeat());
      lease_.beat();
    }
  };
  run_without_lane(20s, true);
  EXPECT_FALSE(is_alarmed());
  EXPECT_TRUE(fake_.status.holds_up_votes) << "or its peers would take the link for dead";
  run_without_lane(fake_.job.silence, false);
  EXPECT_TRUE(is_alarmed());
}

TEST_F(LeaseOfNode, FindsADeadLinkInAnOverloadThatNeverEnds) {
  const auto queue = [&] {
    count_late(1s);
    lane_.queued.add();
    lease_.on_heartbeat(1, heartbeat());
  };
  run(5s, queue);
  fake_.status.threads[0].longest_wait.set({fake_.now, 2});
  run(6s, queue);
  EXPECT_TRUE(fake_.status.is_spared[2]);
  run(4s, queue);
  EXPECT_FALSE(fake_.status.is_spared[2]) << "all probes must go out before a link is blamed";
  EXPECT_TRUE(fake_.status.is_spared[1]) << "those of other links would only add to the queue";
  EXPECT_FALSE(is_alarmed());
  run(4s, queue);
  EXPECT_TRUE(is_alarmed());
}

TEST_F(LeaseOfNode, CountsNoWaitOfALaneThroughASuspension) {
  Duration suspended{};
  const auto hear = [&] {
    const Time wall{fake_.now - started_};
    const Heartbeat::Head head{{wall - suspended, wall, wall}, wall - suspended, {}, 0, 1};
    lease_.on_heartbeat(1, Heartbeat::write(head, std::vector<Heartbeat::Entry>(3), 1024)[0]);
  };
  run(10s, hear);
  fake_.status.threads[0].longest_wait.set({fake_.now, 2});
  run(
      suspended = 5s, [] {}, false);
  run(2s, hear);
  EXPECT_FALSE(is_alarmed());
  run(2s, hear);
  EXPECT_TRUE(is_alarmed());
}

TEST_F(LeaseOfNode, TakesLateDataOnAFabricForAQueueOnlyIfHeartbeatsAreMissing) {
  QueueMeter meter(fake_.status, lane_, true);
  std::uint32_t stamp = 0;
  const auto come_late = [&] {
    stamp += 100'000;
    meter.on_arrival(2, stamp, 0, QueueMeter::wall_stamp(fake_.status, fake_.now - 4s), fake_.now);
  };
  run(5s, [&] { lease_.on_heartbeat(1, heartbeat()); });
  run(5s, [&] { lease_.on_heartbeat(1, heartbeat()), come_late(); });
  EXPECT_EQ(lease_.queue(), 0s);
  EXPECT_TRUE(lease_.overload().is_overloaded()) << "probes wait behind that data";
  run(4s, come_late);
  EXPECT_GT(lease_.queue(), 2s);
  EXPECT_FALSE(is_alarmed());
}

TEST_F(LeaseOfNode, CountsOnlyDatagramsThatComeLateAndInOrder) {
  QueueMeter meter(fake_.status, lane_);
  const auto arrive = [&](std::uint32_t stamp, std::uint64_t number, Duration delay) {
    meter.on_arrival(2, stamp, number, QueueMeter::wall_stamp(fake_.status, fake_.now),
                     fake_.now + delay);
    return lane_.late.get();
  };
  EXPECT_EQ(arrive(UINT32_MAX, 7, 250ms), 0);
  EXPECT_EQ(arrive(UINT32_MAX, 7, 1s), 0) << "a copy";
  EXPECT_EQ(arrive(UINT32_MAX, 8, 1s), 1);
  EXPECT_EQ(arrive(5, 0, 2s), 2) << "the stamp has wrapped";
  EXPECT_EQ(arrive(UINT32_MAX, 9, 2s), 2) << "it was overtaken";
  EXPECT_EQ(lane_.late_ms.get(), 3000);
  EXPECT_EQ(arrive(2'000'000, 10, 2s), 3);
  EXPECT_EQ(arrive(1'000'000, 8, 3s), 3) << "a stray";
  EXPECT_EQ(arrive(2'100'000, 11, 2s), 3) << "this may be one too";
  EXPECT_EQ(arrive(2'200'000, 12, 2s), 4);
}

TEST_F(LeaseOfNode, TellsAVeryLateStrayFromAStampThatHasWrapped) {
  QueueMeter meter(fake_.status, lane_);
  const auto arrive = [&](Duration sent, Duration arrived) {
    meter.on_arrival(2, static_cast<std::uint32_t>(sent / 1us), 0,
                     QueueMeter::wall_stamp(fake_.status, fake_.now + sent), fake_.now + arrived);
    return lane_.late.get();
  };
  EXPECT_EQ(arrive(0s, 0s), 0);
  EXPECT_EQ(arrive(70min, 70min + 1s), 1);
  EXPECT_EQ(arrive(69min, 70min + 2s), 1);
}

TEST_F(LeaseOfNode, LanesAndRanksGoOnMeasuringQueuesAfterTheHalt) {
  Lane lane(fake_.node, 0, fake_.uplink);
  const Header put{.kind = Kind::put,
                   .wall_stamp = QueueMeter::wall_stamp(fake_.status, fake_.now - 1s)};
  fake_.status.halt = 1;
  EXPECT_TRUE(fake_.pass(lane, {fake_.sealed(1, 0, put)}).empty());
  EXPECT_EQ(lane_.late.get(), 1);

  Progress& rank = fake_.ranks[0].progress;
  EXPECT_FALSE(rank.begin(fake_.now));
  ASSERT_TRUE(rank.reads_socket());
  rank.receive(fake_.sealed_for_rank(2, 0, put), {});
  EXPECT_EQ(fake_.ranks[0].queues->counts.late.get(), 1);
}

/// Three engines after an alarm. Only the last knows how a step in doubt was decided.
class Verdict : public testing::Test {
 protected:
  static constexpr StepId kStep{1, 7};

  void raise(const std::vector<int>& in_touch, const Arguments& arguments = {},
             int dissenter = -1) {
    VoteMessage decision{vote_for(arguments), {}};
    decision.header.id = kStep;
    decision.header.dissenter = dissenter;
    decision.header.is_last = 1;
    for (int node = 0; node < 3; ++node) {
      FailureAgreement& engine = engines_.emplace_back(fake_.job, node, 1024);
      if (node == 2) engine.remember(decision, fake_.now);
      engine.raise({Code::rank_died, 0, 0, {}}, in_touch, fake_.now);
      engine.join(std::vector(node == 2 ? 0 : 1, kStep));
    }
  }
  /// Whether node 0 has its verdict after `time`, in which so many nodes took part.
  bool run(Duration time, int nodes) {
    std::array<bool, 3> has_verdict{};
    for (const Time end = fake_.now + time; fake_.now < end; fake_.now += 10ms) {
      for (int from = 0; from < nodes; ++from) {
        has_verdict[from] = engines_[from].poll(fake_.now, [&](int to, Bytes alarm) {
          if (to < nodes) engines_[to].receive(from, alarm, fake_.now);
        });
      }
    }
    return has_verdict[0];
  }

  FakeNode fake_{0, 3};
  std::vector<FailureAgreement> engines_;
};

TEST_F(Verdict, WaitsForAMemberHoweverLateItIs) {
  raise({0, 1, 2});
  EXPECT_FALSE(run(1min, 2));
  EXPECT_TRUE(run(1s, 3));
  for (const FailureAgreement& engine : engines_) EXPECT_EQ(engine.decisions().size(), 1);
}

TEST_F(Verdict, CarriesAMismatchEvenWithAFarewell) {
  raise({0, 1, 2}, {.planning = kFarewell}, 3);
  EXPECT_TRUE(run(1s, 3));
  for (const FailureAgreement& engine : engines_) {
    ASSERT_EQ(engine.decisions().size(), 1);
    EXPECT_EQ(engine.decisions()[0].header.dissenter, 3);
  }
}

TEST_F(Verdict, NearItsDeadlineOutlastsLossesWithoutWaitingForARoundTrip) {
  raise({0, 1, 2});
  engines_[0].refuse_latecomers();
  for (int lost = 0; lost < 5; ++lost, fake_.now += 10ms)
    engines_[0].poll(fake_.now, [](int /*to*/, Bytes /*alarm*/) {});
  engines_[0].poll(fake_.now,
                   [&](int to, Bytes alarm) { engines_[to].receive(0, alarm, fake_.now); });
  EXPECT_EQ(engines_[2].decisions().size(), 1);
}

TEST_F(Verdict, IsNotPutOffByALateCopyOfNews) {
  raise({0, 1, 2});
  std::vector<std::vector<std::byte>> alarms;
  engines_[1].poll(fake_.now, [&](int to, Bytes alarm) {
    if (to == 0) alarms.emplace_back(alarm.begin(), alarm.end());
  });
  const auto deliver = [&](std::uint64_t number) {
    fake_.now += 100ms;
    for (const auto& alarm : alarms) engines_[0].receive(1, alarm, fake_.now, {}, number++);
    return engines_[0].changed_at() == fake_.now;
  };
  EXPECT_TRUE(deliver(1));
  EXPECT_FALSE(deliver(1));
  EXPECT_TRUE(deliver(100)) << "news that is sent anew may have held up other news";
}

TEST_F(Verdict, IsNotCutShortByAMemberThatSettlesAlone) {
  raise({0, 1, 2});
  FailureAgreement alone(fake_.job, 1, 1024);
  alone.raise(engines_[0].cause(), {}, fake_.now);
  alone.join({});
  alone.poll(fake_.now, [&](int /*to*/, Bytes alarm) { engines_[0].receive(1, alarm, fake_.now); });
  EXPECT_FALSE(run(1s, 1));
}

TEST_F(Verdict, TakesNoNewsFromANodeThatWasOutOfTouch) {
  raise({0, 1});
  EXPECT_TRUE(run(1s, 3));
  EXPECT_TRUE(engines_[0].decisions().empty() && engines_[1].decisions().empty());
}

TEST_F(Verdict, IsFollowedByANodeThatNobodyHears) {
  raise({0, 1});
  VoteMessage unconfirmed;
  unconfirmed.header.id = kStep;
  unconfirmed.header.is_last = 1;
  FailureAgreement unheard(fake_.job, 2, 1024);
  unheard.remember(unconfirmed, fake_.now);
  unheard.raise(engines_[0].cause(), {0, 1}, fake_.now);
  unheard.join({kStep});
  EXPECT_EQ(unheard.decisions().size(), 1);
  engines_[0].poll(fake_.now, [&](int to, Bytes alarm) {
    if (to == 2) unheard.receive(0, alarm, fake_.now);
  });
  EXPECT_TRUE(unheard.decisions().empty());
}

TEST_F(Verdict, IsTheSameOnTwoNodesThatFollowEachOther) {
  VoteMessage unconfirmed;
  unconfirmed.header.id = kStep;
  unconfirmed.header.is_last = 1;
  for (int node = 0; node < 2; ++node) {
    FailureAgreement& engine = engines_.emplace_back(fake_.job, node, 1024);
    if (node == 0) engine.remember(unconfirmed, fake_.now);
    engine.raise({Code::node_silent, -1, 2, {}}, {1}, fake_.now);
    engine.join({kStep});
  }
  run(1s, 2);
  for (const FailureAgreement& engine : engines_) {
    EXPECT_EQ(engine.decisions().size(), 1);
    EXPECT_FALSE(engine.awaits_echo());
  }
}

TEST_F(Verdict, TakesNoNewsFromAMemberThatComesBackAtTheDeadline) {
  raise({0, 1, 2});
  run(1s, 2);
  for (FailureAgreement& engine : engines_) engine.refuse_latecomers();
  run(1s, 3);
  EXPECT_TRUE(engines_[0].decisions().empty() && engines_[1].decisions().empty());
}

}  // namespace
}  // namespace landfall::test
