// Races that are too narrow for real processes, on a job of one node.

#include "checkpoint/disk/drain.hpp"

#include <gtest/gtest.h>

#include "medium.hpp"

namespace landfall::disk_sim {
namespace {

class OneWriter : public testing::Test, disk::DrainHost {
 protected:
  OneWriter() {
    const auto read = [this](std::uint64_t, std::span<std::byte> into) {
      std::ranges::copy(bytes_of(memory_), into.begin());
    };
    auto snapshot = std::make_shared<disk::Snapshot>(disk::Snapshot{1, 1, {}});
    snapshot->parts[0][0] = {sizeof memory_, disk::checksum_of(bytes_of(memory_)), read};
    read_ = sent_ = {1, 1, false, {{1, snapshot}}};
  }

  void SetUp() override { drain_.open(disk::Tenancy::Right::none, {}); }

  disk::Orders orders() override { return read_; }
  void await_sent_orders() override { read_ = sent_; }
  void show(const disk::DrainStatus& /*status*/) override {}
  void say(const std::string& line) override { said_ += line; }

  std::uint64_t memory_ = 7;
  disk::Orders sent_;
  disk::Orders read_;
  std::string said_;
  Mount mount_{std::make_shared<Inode>(Inode{true}), {}};
  disk::Tenancy tenancy_{{mount_, "/disk", "sea"}, {{"sea", 1, "", 0, ""}, 1, 1, 1, "", ""}};
  disk::Drain drain_{*this, tenancy_, 0, 1};
};

TEST_F(OneWriter, BlamesTheMemoryIfAWantedPieceHasChanged) {
  ++memory_;
  EXPECT_FALSE(drain_.flush(1));
  EXPECT_NE(said_.find("has changed in memory"), std::string::npos);
}

TEST_F(OneWriter, SaysNothingIfItWasOnlyLateInReadingItsOrders) {
  sent_.target = sent_.confirmed = 2;
  ++memory_;
  EXPECT_FALSE(drain_.flush(1));
  EXPECT_EQ(said_, "");
}

TEST_F(OneWriter, ReportsNoCheckpointThatAnotherNodeIsRemoving) {
  const Path home = tenancy_.folder().path_of(tenancy_.key_of(1));
  mount_.make_folder(home);
  mount_.create(home / "abandoned");
  EXPECT_TRUE(drain_.flush(1));
  EXPECT_FALSE(drain_.is_on_disk(1));
}

TEST_F(OneWriter, DoesNotTakeARestartOfItsRunForAnotherJob) {
  disk::Claim claim = tenancy_.claim();
  ++claim.id;
  ++claim.attempt;
  disk::Tenancy(tenancy_.folder(), claim).take(disk::Tenancy::Right::resume, {});
  EXPECT_FALSE(drain_.flush(1));
  EXPECT_EQ(said_,
            "no more checkpoints go to disk: a restart of this run has taken over /disk/sea");
}

TEST_F(OneWriter, RemovesOldCheckpointsThoughRequestsLeaveItNoPause) {
  disk::Snapshot snapshot = *read_.held.at(1);
  for (std::uint64_t step = 1; step <= 6; ++step) {
    snapshot.sequence = snapshot.step = step;
    read_ = sent_ = {step, step, false, {{step, std::make_shared<disk::Snapshot>(snapshot)}}};
    ASSERT_TRUE(drain_.flush(step));
    ASSERT_TRUE(drain_.is_on_disk(step));
    EXPECT_LE(tenancy_.folder().checkpoints().size(), 3U);
  }
}

}  // namespace
}  // namespace landfall::disk_sim
