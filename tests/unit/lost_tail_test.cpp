#include "endpoints.hpp"

namespace landfall::test {
namespace {

using std::chrono::milliseconds;

/// Two ranks, of which the first loses the last datagram that it sends.
class LostTail : public Endpoints {
 protected:
  LostTail() : Endpoints(2, 1 << 20, kRankSocket) {}

  /// Each step is entered by one rank while the other still computes.
  void step_in_turn(Duration computing) {
    for (RegionId id = 1; id <= 40; ++id) {
      const int early = static_cast<int>(id % 2);
      for (const int rank : {early, 1 - early}) {
        udp(rank).begin(now_);
        open(rank, id);
        udp(rank).write(id, {static_cast<std::uint16_t>(1 - rank), 0, 0, block()});
        pass(rank);
        if (rank == early) now_ += computing;
      }
      run();
      close_both(id, Closing::commit);
      run();
    }
  }

  /// From now until a datagram of that kind leaves for the second time.
  Duration time_to_resend(Kind kind) {
    const Time began = now_;
    int sends = 0;
    loses_ = [&](const Outgoing& each) { return each.header.kind == kind && ++sends == 1; };
    for (; sends < 2 && now_ < began + milliseconds(500); now_ += kTimerGrain) run();
    loses_ = nullptr;
    return now_ - began;
  }

  void vote() { udp(0).send(1, block().first(8)); }
  Bytes block() const { return Bytes(data_).first(8192); }
};

TEST_F(LostTail, AVoteIsMendedSoonHoweverLongRanksCompute) {
  step_in_turn(milliseconds(100));
  vote();
  EXPECT_LT(time_to_resend(Kind::message), milliseconds(3));
}

TEST_F(LostTail, ABlockIsMendedSoonHoweverLongRanksCompute) {
  step_in_turn(milliseconds(100));
  for (const int rank : {0, 1}) open(rank, 99);
  write(1, block().size(), 99);
  EXPECT_LT(time_to_resend(Kind::put), milliseconds(3));
}

TEST_F(LostTail, AVoteIsMendedSoonAmong256Nodes) {
  for (End& end : ends_) end.fake.job.nodes = 256;
  step_in_turn(milliseconds(30));
  vote();
  EXPECT_LT(time_to_resend(Kind::message), milliseconds(4));
}

TEST_F(LostTail, ABlockIsMendedSoonAmong256Nodes) {
  for (End& end : ends_) end.fake.job.nodes = 256;
  step_in_turn(milliseconds(30));
  for (const int rank : {0, 1}) open(rank, 99);
  write(1, block().size(), 99);
  udp(1).write(99, {0, 0, 0, block()});
  EXPECT_LT(time_to_resend(Kind::put), milliseconds(4));
}

}  // namespace
}  // namespace landfall::test
