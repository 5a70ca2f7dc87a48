#include <malloc.h>

#include "endpoints.hpp"
#include "property.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

TEST_F(Endpoints, BlocksForAnUnopenedRegionWaitAtTheirSourceAndLetAFencedPutPass) {
  open(0);
  write(1, data_.size());
  run_for(milliseconds(50));
  EXPECT_LE(put_bytes_, Inflow::kFirstLimit);
  EXPECT_TRUE(completes_fenced_put(1, milliseconds(5)));
  EXPECT_EQ(landed(1), 0);
  open(1);
  run_for(milliseconds(50));
  EXPECT_EQ(landed(1), data_.size());
}

TEST_F(Endpoints, LargePiecesReachAReceiverThatIsShortOfRoomWithoutATimer) {
  for (End& end : ends_) {
    end.fake.job.mtu = 60'000;
    end.fake.job.socket_bytes = 64 << 10;
  }
  for (const int node : {0, 1}) open(node);
  write(1, 1 << 20);
  run_for(milliseconds(5));
  write(1, 1 << 20);
  run();
  EXPECT_EQ(landed(1), 2 << 20);
}

TEST_F(Endpoints, ManyUnopenedRegionsLeaveRoomForAnOpenOne) {
  for (RegionId id = 100; id < 300; ++id) {
    open(0, id);
    write(1, 1 << 20, id);
  }
  for (const int node : {0, 1}) open(node);
  write(1, 1 << 20);
  run_for(milliseconds(50));
  EXPECT_EQ(landed(1), 1 << 20);
}

TEST_F(Endpoints, ALateRankHoldsUpOnlyItsOwnBlocks) {
  open(0);
  open(1, kStep, 1, 2);
  open(2);
  write(1, 1 << 20, kStep, 0);
  write(1, 1 << 20, kStep, 1);
  write(2, 1 << 20);
  run_for(milliseconds(50));
  EXPECT_EQ(landed(1, 1), 1 << 20);
  EXPECT_EQ(landed(2), 1 << 20);
  open(1, kStep, 0, 2);
  run_for(milliseconds(50));
  EXPECT_EQ(landed(1, 0), 1 << 20);
}

TEST_F(Endpoints, ALaneThatSharesItsCoreServesOnePeerAfterTheOther) {
  udp(0).share_core();
  for (const int node : {0, 1, 2}) open(node);
  for (const int node : {1, 2}) write(node, 4 << 20);
  while (landed(1) < 3 << 20) {
    ASSERT_EQ(landed(2), 0);
    for (const int node : {0, 1, 2}) pass(node);
  }
  run_for(milliseconds(50));
  EXPECT_EQ(landed(1) + landed(2), 8 << 20);
}

TEST_F(Endpoints, ALaneThatSharesItsCoreWaitsForNoLateNode) {
  udp(0).share_core();
  for (const int node : {0, 2}) open(node);
  for (const int node : {1, 2}) write(node, 4 << 20);
  run_for(milliseconds(1));
  EXPECT_EQ(landed(2), 4 << 20);
  open(1);
  run_for(milliseconds(50));
  EXPECT_EQ(landed(1), 4 << 20);
}

TEST_F(Endpoints, ArrivalsMayGatherOnlyWhereTheNetworkIsSlow) {
  ends_[2].delay = milliseconds(8);
  for (RegionId step = 1; step <= 8; ++step) {
    for (const std::uint16_t node : {0, 1, 2}) open(node, step);
    for (const std::uint16_t node : {1, 2}) {
      write(node, 1 << 20, step);
      udp(node).write(step, {0, 0, 0, Bytes(data_).first(1 << 20)});
    }
    // A pass that is late for a datagram would take that for its way.
    for (const Time end = now_ + milliseconds(100); now_ < end;) run();
  }
  EXPECT_EQ(udp(1).longest_nap(), Duration{});
  EXPECT_GT(udp(2).longest_nap(), std::chrono::microseconds(400));
  EXPECT_LT(udp(2).longest_nap(), milliseconds(1));
}

TEST_F(Endpoints, APutWaitsForNoOtherPeerThoughThatOneStopsAmidItsBlocks) {
  for (const int node : {0, 1}) open(node);
  write(1, data_.size());
  loses_ = [&](const Outgoing& datagram) { return datagram.peer == 1 && landed(1) > 1 << 20; };
  run_for(milliseconds(50));
  EXPECT_LT(landed(1), data_.size());
  EXPECT_TRUE(completes_fenced_put(2, milliseconds(5)));
}

TEST_F(Endpoints, APutWaitsForNoBulkPutsToAFarPeer) {
  ends_[1].delay = milliseconds(40);
  post_bulk_puts(1);
  // At every stage of the far connection's start, and with its window full.
  std::size_t far_puts = 0;
  while (far_puts < kBulkPuts) {
    post_fenced_put(2, 0);
    run_for(milliseconds(5));
    std::size_t near_puts = 0;
    while (!udp(0).completions().empty())
      ++(udp(0).completions().pop().index == 0 ? near_puts : far_puts);
    ASSERT_EQ(near_puts, 1) << "after " << far_puts << " far puts";
  }
}

TEST_F(Endpoints, OneOfManySocketsFillsALongPath) {
  constexpr Duration kRoundTrip = milliseconds(40);
  ends_[1].delay = kRoundTrip;
  for (int other = 0; other < 8; ++other) ends_[1].fake.status.inflow.join();
  for (const int node : {0, 1}) open(node);
  write(1, data_.size());
  run_for(30 * kRoundTrip);  // A train in each would move a fifth.
  EXPECT_EQ(landed(1), data_.size());
}

TEST_F(Endpoints, ASocketThatOnlyReceivesFillsALongPath) {
  constexpr Duration kRoundTrip = milliseconds(200);
  ends_[1].delay = kRoundTrip;
  ends_[1].fake.status.round_trips[0].keep_least(kRoundTrip);
  post_bulk_puts(1);
  run_for(20 * kRoundTrip);
  EXPECT_EQ(udp(0).completions().size(), kBulkPuts);
}

TEST_F(Endpoints, ACancelLeavesNoGapForAFenceAndReadsNoBlockAgain) {
  for (const int node : {0, 1}) open(node);
  write(1, 1 << 20);
  loses_ = [](const Outgoing& datagram) { return datagram.header.kind == Kind::put; };
  run();
  ASSERT_GT(std::exchange(put_bytes_, 0), 0);
  udp(0).close(kStep, 0, Closing::cancel);
  loses_ = nullptr;
  EXPECT_TRUE(completes_fenced_put(1, milliseconds(50)));
  EXPECT_EQ(put_bytes_, FakeNode::kHeapBytes);
  EXPECT_EQ(landed(1), 0);
}

TEST_F(Endpoints, ACancelTakesBackWhatCameEarly) {
  open(0);
  write(1, 1000);
  run();
  ASSERT_EQ(put_bytes_, 1000);
  udp(0).close(kStep, 0, Closing::cancel);
  run();
  open(1);
  EXPECT_EQ(landed(1), 0);
}

TEST_F(Endpoints, CancelsGiveBackTheirCreditAndWindow) {
  Random random(1);
  loses_ = [&](const Outgoing& /*datagram*/) { return random.chance(0.02); };
  for (RegionId id = 100; id < 400; ++id) {
    for (const int node : {0, 1}) open(node, id);
    write(1, data_.size(), id);
    for (std::uint64_t turn = 0; turn < id % 8; ++turn) pass(static_cast<int>(turn % 2));
    close_both(id, Closing::cancel);
    run_for(milliseconds(10));
  }
  loses_ = nullptr;
  run_for(milliseconds(300));
  EXPECT_TRUE(udp(0).awaited().empty());
  // Both need what the cancelled steps held: node 0 its window, and node 2 the credit of node 1.
  for (const int node : {0, 1, 2}) open(node);
  const std::uint64_t before = landed(1);
  write(2, data_.size());
  udp(2).write(kStep, {1, 0, 0, data_});
  run_for(milliseconds(50));
  EXPECT_EQ(landed(2), data_.size());
  EXPECT_EQ(landed(1) - before, data_.size());
}

TEST_F(Endpoints, AnAnswerIsAwaitedFromAProbeUntilTheLossIsMended) {
  bool loses_votes = true;
  loses_ = [&](const Outgoing& each) { return loses_votes && each.header.kind == Kind::message; };
  udp(0).send(1, Bytes(data_).first(8));
  run();
  EXPECT_FALSE(udp(0).awaits_answer());
  run_for(milliseconds(10));
  EXPECT_TRUE(udp(0).awaits_answer());
  loses_votes = false;
  run_for(milliseconds(300));
  EXPECT_TRUE(udp(0).awaited().empty());
  EXPECT_FALSE(udp(0).awaits_answer());
}

TEST_F(Endpoints, ACommitStandsForTheAcknowledgments) {
  for (const int node : {0, 1}) open(node);
  write(1, 1000);
  loses_ = [](const Outgoing& datagram) { return datagram.peer == 0; };
  run();
  ASSERT_EQ(landed(1), 1000);
  close_both(kStep, Closing::commit);
  run_for(milliseconds(50));
  EXPECT_TRUE(udp(0).awaited().empty());
  EXPECT_EQ(udp(0).deadline(), kNever);
  EXPECT_EQ(put_bytes_, 1000);
}

/// A lane that has no blocks for the last rank may read its open and its close in one go.
TEST_F(Endpoints, AStepThatClosesBeforeItsLastNoticeLeavesIsForgotten) {
  const auto allocated_after = [&](RegionId first, RegionId end) {
    for (RegionId id = first; id < end; ++id) {
      open(0, id);
      open(1, id, 0, 2);
      write(1, 2 << 20, id);
      run_for(milliseconds(5));
      open(1, id, 1, 2);
      for (const int target : {0, 1}) udp(1).close(id, target, Closing::commit);
      run();
      udp(0).close(id, 0, Closing::commit);
    }
    return mallinfo2().uordblks;
  };
  const std::size_t before = allocated_after(1, 21);
  EXPECT_LT(allocated_after(21, 121), before + 100 * sizeof(StepTraffic) / 2);
  EXPECT_EQ(landed(1), 120 * (2 << 20));
}

/// Headers carry 32 bits of a grant, and standing credit can carry more than that between two.
TEST_F(Endpoints, GrantsWorkAfterFourGibibytesThatNeededNone) {
  constexpr std::uint64_t kBlock = 32 << 10;
  for (const int node : {0, 1}) open(node);
  // The first of these blocks find the peer's region open, and bring all its standing credit.
  for (int i = 0; i < 4; ++i) write(1, data_.size());
  run_for(milliseconds(50));
  for (std::uint64_t sent = 0; sent < std::uint64_t{1} << 32; sent += kBlock) {
    write(1, kBlock);
    run();
  }
  run_for(milliseconds(50));
  // So slow a link leaves less standing credit than one datagram takes.
  Inflow& inflow = ends_[1].fake.status.inflow;
  for (int i = 0; i < 100; ++i) inflow.add(1, true, now_ += Inflow::kDrainTime);
  for (int i = 0; i < 16; ++i) inflow.join();
  const std::uint64_t before = landed(1);
  write(1, data_.size());
  run_for(milliseconds(500));
  EXPECT_EQ(landed(1) - before, data_.size());
}

class FiveEndpoints : public Endpoints {
 protected:
  FiveEndpoints() : Endpoints(5) {}
};

TEST_F(FiveEndpoints, ALatePassForgetsNoSilence) {
  using std::chrono::milliseconds;
  // A pass comes to the oldest connections first.
  for (const int node : {1, 2}) udp(0).send(node, Bytes(data_).first(8));
  run_for(milliseconds(200));
  loses_ = [](const Outgoing&) { return true; };
  // Two others get the turns for full probes.
  for (const int node : {3, 4, 1, 2}) {
    udp(0).send(node, Bytes(data_).first(8));
    run_for(milliseconds(10));
  }
  run_for(milliseconds(1400));
  now_ += milliseconds(300);
  run_for(milliseconds(10));
  EXPECT_GT((now_ - udp(0).longest_wait().since) / milliseconds(1), 1400);
}

}  // namespace
}  // namespace landfall::test
