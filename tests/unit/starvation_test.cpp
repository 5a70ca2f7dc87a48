#include "endpoints.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

/// Nodes with a stock kernel's socket buffer, some of whose traffic never ends.
class Starvation : public Endpoints {
 protected:
  static constexpr int kNodes = 24;
  static constexpr std::uint64_t kLarge = FakeNode::kHeapBytes;

  /// Accesses of one size from one node to another, each of which is followed by the next.
  struct Flow {
    int from;
    Access access;
    int finished = 0;
    bool goes_on = true;
  };

  Starvation() : Endpoints(kNodes, 212'992 / 2) {
    for (End& end : ends_) end.delay = milliseconds(1);
  }

  Flow& keep(Opcode opcode, int from, int to, std::uint64_t bytes, std::uint16_t at_once = 1) {
    Flow& flow = flows_.emplace_back(Flow{from,
                                          {.id = {static_cast<std::uint16_t>(flows_.size()), 0},
                                           .opcode = opcode,
                                           .node = static_cast<std::uint16_t>(to),
                                           .local = std::span(data_).first(bytes),
                                           .operands = {}}});
    for (; flow.access.id.index < at_once; ++flow.access.id.index) udp(from).post(flow.access);
    return flow;
  }

  /// Node 0's link takes 200 kB/s, and queues next to nothing.
  void narrow_link() {
    loses_ = [this, busy_until = Time()](const Outgoing& datagram) mutable {
      if (datagram.header.sender != 0 || datagram.header.kind >= Kind::message) return false;
      if (busy_until > now_ + milliseconds(5)) return true;
      busy_until = std::max(busy_until, now_) + std::chrono::microseconds(5 * datagram.size());
      return false;
    };
  }

  /// A node runs only when a datagram, a post or its deadline would wake it.
  void flow_for(Duration length) {
    std::vector<bool> is_busy(kNodes, true);
    for (const Time until = now_ + length; now_ < until; now_ += std::chrono::microseconds(100)) {
      for (int node = 0; node < kNodes; ++node) {
        const auto& socket = ends_[node].socket;
        const Time arrival = socket.empty() ? kNever : socket.begin()->first;
        if (is_busy[node] || std::min(arrival, udp(node).deadline()) <= now_)
          is_busy[node] = pass(node);
        for (Queue<AccessId>& done = udp(node).completions(); !done.empty(); is_busy[node] = true) {
          const AccessId id = done.pop();
          Flow& flow = flows_[id.sender];
          ++flow.finished;
          flow.access.id = id;
          if (flow.goes_on) udp(node).post(flow.access);
        }
      }
    }
  }

  /// The fewest accesses that any flow between running nodes finishes in that time.
  int least_finished_in(Duration length) {
    for (Flow& flow : flows_) flow.finished = 0;
    flow_for(length);
    int least = INT_MAX;
    for (const Flow& flow : flows_) {
      if (flow.goes_on && !ends_[flow.from].is_paused && !ends_[flow.access.node].is_paused)
        least = std::min(least, flow.finished);
    }
    return least;
  }

  std::deque<Flow> flows_;
};

TEST_F(Starvation, PollingGetsLetPutsIn) {
  for (int peer = 1; peer <= 6; ++peer) keep(Opcode::read, 0, peer, 8, 4);
  flow_for(milliseconds(3));
  ends_[1].delay = milliseconds(3);  // So that some reply is always on its way.
  for (int peer = 1; peer <= 6; ++peer) keep(Opcode::write, peer, 0, kLarge);
  flow_for(milliseconds(50));
  EXPECT_GE(least_finished_in(milliseconds(200)), 3);
}

TEST_F(Starvation, AGetFromAPausedNodeLetsPutsIn) {
  ends_[7].is_paused = true;
  keep(Opcode::read, 0, 7, kLarge, 8);
  for (int peer = 1; peer <= 6; ++peer) keep(Opcode::write, peer, 0, kLarge);
  flow_for(milliseconds(50));
  EXPECT_GE(least_finished_in(milliseconds(200)), 2);
}

TEST_F(Starvation, PausedSendersLetTheOthersIn) {
  for (int peer = 1; peer <= 7; ++peer) keep(Opcode::write, peer, 0, kLarge, 8);
  flow_for(milliseconds(50));
  for (int peer = 1; peer <= 3; ++peer) ends_[peer].is_paused = true;
  flow_for(milliseconds(700));
  EXPECT_GE(least_finished_in(milliseconds(100)), 2);
}

TEST_F(Starvation, SmallPutsLetLargeOnesAndBlocksOut) {
  Random random(1);
  loses_ = [&](const Outgoing& /*datagram*/) { return random.chance(0.1); };  // Shrinks windows.
  for (int peer = 3; peer < kNodes; ++peer) keep(Opcode::write, 0, peer, 100, 18);
  flow_for(milliseconds(300));
  for (int peer = 1; peer <= 2; ++peer) keep(Opcode::write, 0, peer, kLarge);
  for (const int node : {0, 3}) open(node);
  write(3, 200'000);
  EXPECT_GE(least_finished_in(milliseconds(1000)), 2);
  EXPECT_EQ(landed(3), 200'000);
}

TEST_F(Starvation, ALostRequestForCreditIsRepeatedThoughTheWindowIsMostlyFull) {
  Random random(1);
  bool has_asked = false;
  loses_ = [&](const Outgoing& datagram) {
    if (datagram.peer == 1 && !std::exchange(has_asked, true)) return true;
    return datagram.header.kind == Kind::put && random.chance(0.1);  // Shrinks windows.
  };
  for (End& end : ends_) end.delay = milliseconds(3);
  for (int peer = 2; peer < kNodes; ++peer) keep(Opcode::write, 0, peer, 4000, 12);
  flow_for(milliseconds(1000));
  keep(Opcode::write, 0, 1, kLarge);
  EXPECT_GE(least_finished_in(milliseconds(2000)), 1);
}

TEST_F(Starvation, AGetFromAPausedNodeDelaysNoPutToAnother) {
  for (End& end : ends_) {
    end.fake.job.socket_bytes = 4 << 20;
    end.delay = {};
  }
  // These make room for many requests, and for their replies.
  keep(Opcode::write, 0, 1, 8).goes_on = false;
  Flow& warming = keep(Opcode::write, 1, 0, kLarge, 128);
  flow_for(milliseconds(100));
  warming.goes_on = false;
  flow_for(milliseconds(50));
  ends_[1].is_paused = true;
  keep(Opcode::read, 0, 1, kLarge, 128);
  flow_for(milliseconds(5));
  keep(Opcode::write, 0, 2, kLarge);
  EXPECT_GE(least_finished_in(milliseconds(20)), 1);
}

TEST_F(Starvation, ManyPausedNodesLetAPutOut) {
  for (int peer = 2; peer < kNodes; ++peer) ends_[peer].is_paused = true;
  for (int peer = 4; peer < kNodes; ++peer) keep(Opcode::read, 0, peer, 15'000);
  flow_for(milliseconds(5));
  for (const int peer : {3, 2, 1}) keep(Opcode::write, 0, peer, kLarge);
  flow_for(milliseconds(700));
  EXPECT_GE(least_finished_in(milliseconds(100)), 2);
}

TEST_F(Starvation, AStreamOfSmallerPutsHidesNoBlackHole) {
  loses_ = [](const Outgoing& datagram) { return datagram.size() + kIpAndUdpHeaders > 1500; };
  keep(Opcode::write, 0, 1, 1000);
  flow_for(milliseconds(10));
  Flow& large = keep(Opcode::write, 0, 1, 8000);
  large.goes_on = false;
  flow_for(milliseconds(2000));
  EXPECT_EQ(large.finished, 1);
}

TEST_F(Starvation, ABlackHoleOnALongPathIsFoundInAFewRoundTripsAndRemembered) {
  for (End& end : ends_) end.delay = milliseconds(1000);
  loses_ = [](const Outgoing& datagram) {
    return datagram.size() + kIpAndUdpHeaders > kSmallestMtu;
  };
  const Flow& flow = keep(Opcode::write, 0, 1, 4000);
  flow_for(milliseconds(9000));  // One round trip for credit, two that lose it, and one more.
  EXPECT_EQ(flow.finished, 1);
  EXPECT_GE(least_finished_in(milliseconds(13'000)), 6);
}

TEST_F(Starvation, AStreamOfSmallerPutsHidesNoBlackHoleOnALongPath) {
  for (End& end : ends_) end.delay = milliseconds(1000);
  loses_ = [](const Outgoing& datagram) {
    return datagram.size() + kIpAndUdpHeaders > kSmallestMtu;
  };
  keep(Opcode::write, 0, 1, 300);
  keep(Opcode::write, 0, 1, 4000);
  EXPECT_GE(least_finished_in(milliseconds(22'000)), 1);
}

TEST_F(Starvation, ACutThatTakesAResendLeavesTheMtuAlone) {
  int tries = 0;
  loses_ = [&, mended = now_ + milliseconds(2000)](const Outgoing& datagram) {
    const bool is_put = datagram.header.kind == Kind::put;
    tries += is_put ? 1 : 0;
    return now_ < mended && (is_put || tries > 1);
  };
  Flow& flow = keep(Opcode::write, 0, 1, 4000);
  flow.goes_on = false;
  flow_for(milliseconds(2500));
  EXPECT_EQ(flow.finished, 1);
  EXPECT_EQ(udp(0).egress().max_payload(1), max_payload(9000));
}

TEST_F(Starvation, ThousandsOfVotesDoNotKeepATinySocketFull) {
  constexpr std::uint64_t kVotes = 2000;
  constexpr std::size_t kRoom = 8;
  loses_ = [&](const Outgoing& datagram) { return ends_[datagram.peer].socket.size() >= kRoom; };
  for (std::uint64_t vote = 0; vote < kVotes; ++vote) udp(0).send(1, bytes_of(vote));
  flow_for(milliseconds(3000));
  EXPECT_EQ(ends_[1].fake.status.threads[0].counts.control_messages.get(), kVotes);
  EXPECT_LT(ends_[0].fake.status.threads[0].counts.resent.get(), 3 * kVotes);
}

TEST_F(Starvation, VotesThatWereLostTwiceSpeedUpOnAClearPath) {
  constexpr std::uint64_t kVotes = 2000;
  for (End& end : ends_) end.delay = milliseconds(25);
  std::uint64_t sent = 0;
  loses_ = [&](const Outgoing& datagram) {
    return datagram.header.kind == Kind::message && ++sent <= 2 * kVotes;
  };
  for (std::uint64_t vote = 0; vote < kVotes; ++vote) udp(0).send(1, bytes_of(vote));
  flow_for(milliseconds(3000));
  EXPECT_EQ(ends_[1].fake.status.threads[0].counts.control_messages.get(), kVotes);
}

TEST_F(Starvation, RepliesLeaveSomeOfThePacersRateToPuts) {
  narrow_link();
  keep(Opcode::read, 1, 0, kLarge, 8);
  flow_for(milliseconds(3000));
  ASSERT_NE(udp(0).egress().pacer().rate(), 0);
  keep(Opcode::write, 0, 1, 8);
  EXPECT_GE(least_finished_in(milliseconds(5000)), 3);
}

TEST_F(Starvation, AGetOrPutOfChangingMemoryEndsThoughEachTryLosesAFragment) {
  for (const Opcode opcode : {Opcode::read, Opcode::write}) {
    const int peer = opcode == Opcode::read ? 1 : 2;
    std::byte* source =
        opcode == Opcode::read ? ends_[peer].fake.ranks[0].memory.data() : &data_[0];
    std::uint64_t count = 0;
    loses_ = [&](const Outgoing& datagram) {
      if (datagram.payload.size() <= kSmallPayload || datagram.header.kind > Kind::reply)
        return false;
      ends_[datagram.header.sender].fake.status.paths.learn(datagram.peer, kSmallestMtu, now_);
      std::memcpy(source, &++count, sizeof count);
      return datagram.size() > kSmallestMtu || count % 5 == 0;
    };
    Flow& flow = keep(opcode, 0, peer, 8192);
    flow.goes_on = false;
    flow_for(milliseconds(2000));
    EXPECT_EQ(flow.finished, 1) << "with node " << peer;
  }
}

/// The port towards node 0 slows down, and has room for 6 kB. What is out by then must go in
/// fragments.
class ShortQueue : public Starvation {
 protected:
  ShortQueue() {
    for (End& end : ends_) end.fake.job.socket_bytes = 4 << 20;
  }

  void slow_port(Duration per_byte) {
    loses_ = [this, per_byte, busy_until = Time()](const Outgoing& datagram) mutable {
      if (datagram.peer != 0) return false;
      const Time until = std::max(busy_until, now_) + static_cast<int>(datagram.size()) * per_byte;
      if (until > now_ + 6000 * per_byte) return true;
      busy_until = until;
      return false;
    };
  }
};

TEST_F(ShortQueue, ManySendersSlowDownBeforeTheirLinksSeemDead) {
  for (int peer = 1; peer < kNodes; ++peer) keep(Opcode::write, peer, 0, kLarge, 8);
  flow_for(milliseconds(50));
  slow_port(std::chrono::nanoseconds(1600));
  for (int look = 0; look < 100; ++look) {
    flow_for(milliseconds(100));
    Unanswered longest{now_};
    for (int peer = 1; peer < kNodes; ++peer) longest.keep_longer(udp(peer).longest_wait());
    ASSERT_LT((now_ - longest.since) / milliseconds(1), 3000) << "the default silence limit";
  }
}

TEST_F(ShortQueue, ALoneSenderOfFragmentsStillUsesThePort) {
  Flow& flow = keep(Opcode::write, 1, 0, kLarge, 16);
  flow_for(milliseconds(50));
  slow_port(std::chrono::microseconds(4));
  flow.goes_on = false;
  flow_for(milliseconds(10'000));  // The port needs a quarter of that.
  EXPECT_TRUE(udp(1).awaited().empty());
}

TEST_F(ShortQueue, FragmentsForManyPeersStillUseASlowUplink) {
  constexpr Duration kPerByte = std::chrono::microseconds(8);
  for (End& end : ends_) end.fake.job.mtu = 65'000;
  loses_ = [&, busy_until = Time()](const Outgoing& datagram) mutable {
    if (datagram.header.sender != 0 || datagram.header.kind >= Kind::message) return false;
    if (busy_until > now_ + 6000 * kPerByte) return true;
    busy_until = std::max(busy_until, now_) + static_cast<int>(datagram.size()) * kPerByte;
    return false;
  };
  for (int peer = 1; peer < kNodes; ++peer) keep(Opcode::write, 0, peer, 10'000).goes_on = false;
  flow_for(milliseconds(7000));  // The link needs a quarter of that.
  EXPECT_EQ(std::ranges::count(flows_, 1, &Flow::finished), kNodes - 1);
}

TEST_F(ShortQueue, RandomLossOfFragmentsDoesNotKeepThePacerDown) {
  for (int peer = 1; peer < kNodes; ++peer) keep(Opcode::write, 0, peer, kLarge, 2);
  flow_for(milliseconds(50));
  for (Flow& flow : flows_) flow.goes_on = false;
  Random random(1);
  loses_ = [&, mended = now_ + milliseconds(1500)](const Outgoing& datagram) {
    return random.chance(0.1) || (now_ < mended && datagram.header.kind == Kind::put);
  };
  flow_for(milliseconds(8000));
  EXPECT_TRUE(udp(0).awaited().empty());
}

class StarvationBySeed : public Starvation, public testing::WithParamInterface<int> {};

TEST_P(StarvationBySeed, EveryFlowGetsAShareOfANarrowLink) {
  Random random(GetParam());
  narrow_link();
  constexpr std::array<std::uint64_t, 4> kSizes = {8, 4000, 20'000, kLarge};
  for (int peer = 1; peer <= 6; ++peer) {
    for (int left = 1 + static_cast<int>(random.next() % 2); left > 0; --left) {
      const Opcode opcode = random.chance(0.5) ? Opcode::read : Opcode::write;
      const bool is_outward = random.chance(opcode == Opcode::write ? 0.8 : 0.2);
      const std::uint64_t bytes = kSizes[random.next() % kSizes.size()];
      keep(opcode, is_outward ? 0 : peer, is_outward ? peer : 0, bytes, random.chance(0.5) ? 1 : 4);
    }
  }
  flow_for(milliseconds(5000));
  EXPECT_GE(least_finished_in(milliseconds(30'000)), 1);
}

TEST_P(StarvationBySeed, EveryFlowMovesBesideLossesAndPausedNodes) {
  Random random(GetParam());
  const auto one_of = [&](std::initializer_list<std::uint64_t> choices) {
    return std::data(choices)[random.next() % choices.size()];
  };
  const double loss = random.chance(0.5) ? 0.1 : 0;
  const std::uint64_t path_mtu = one_of({1280, 4000, 9000, 9000});
  loses_ = [&](const Outgoing& datagram) {
    return random.chance(loss) || datagram.size() + kIpAndUdpHeaders > path_mtu;
  };
  const std::uint64_t socket_bytes = one_of({16 << 10, 212'992 / 2, 4 << 20});
  for (End& end : ends_) {
    end.fake.job.socket_bytes = socket_bytes;
    end.delay = milliseconds(one_of({1, 3, 10}));
  }
  const std::uint64_t peers = one_of({2, 6, kNodes - 1});
  for (std::uint64_t left = 2 * peers; left > 0; --left) {
    const int peer = 1 + static_cast<int>(random.next() % peers);
    const bool is_outward = random.chance(0.5);
    keep(random.chance(0.5) ? Opcode::read : Opcode::write, is_outward ? 0 : peer,
         is_outward ? peer : 0, one_of({8, 8, 1000, 4000, 20'000, kLarge}),
         static_cast<int>(one_of({1, 3})));
  }
  flow_for(milliseconds(one_of({0, 10, 300})));
  const double paused = random.chance(0.5) ? 0.3 : 0;
  for (int peer = 1; peer < kNodes; ++peer) ends_[peer].is_paused = random.chance(paused);
  flow_for(milliseconds(1000));
  EXPECT_GE(least_finished_in(milliseconds(3000)), 1);
}

// With the last two, a fixed order of turns put one peer's data behind another's each time.
INSTANTIATE_TEST_SUITE_P(, StarvationBySeed, testing::Values(0, 1, 2, 3, 4, 5, 43, 65));

}  // namespace
}  // namespace landfall::test
