#include "fake_driver.hpp"
#include "harness.hpp"

namespace landfall::test {
namespace {

#define EXPECT_ON_DEVICE(argument, ...)                                              \
  EXPECT_TRUE(fails(Code::invalid_argument, argument " is in a GPU's device memory", \
                    [&] { __VA_ARGS__; }))

class DeviceMemory : public testing::Test {
 protected:
  // The first test thus loads the driver after the library has looked for it in vain.
  void SetUp() override { world_.alltoall(host_, host_); }
  void TearDown() override { expect_working(world_); }

  TestJob job_;
  const Team& world_ = job_.world();
  std::vector<std::uint64_t> host_ = std::vector<std::uint64_t>(8192 * job_.size());
  const std::size_t bytes_ = host_.size() * sizeof host_[0];
  Buffer<std::uint64_t> symmetric_ = job_.allocate<std::uint64_t>(host_.size());
};

TEST_F(DeviceMemory, IsRefusedByCollectivesAndPlansBeforeAnyStep) {
  if (job_.rank() != 1) return;
  const GpuMemory memory(GpuMemory::Kind::device, bytes_);
  const Words device = memory.as<std::uint64_t>();
  EXPECT_ON_DEVICE("alltoall: `send`", world_.alltoall(device, host_));
  EXPECT_ON_DEVICE("alltoall: `receive`", world_.alltoall(symmetric_, device));
  EXPECT_ON_DEVICE("", world_.broadcast(device.first(1), 0));
  EXPECT_ON_DEVICE("", world_.broadcast(device, 1));
  EXPECT_ON_DEVICE("`values`", world_.allreduce(device.first(1), Reduction::sum));
  EXPECT_ON_DEVICE("`values`", world_.allreduce(device, Reduction::sum));
  EXPECT_ON_DEVICE("`send`", (void)world_.plan(make_exchange(Pattern::alltoall, device, host_)));
  EXPECT_ON_DEVICE("`receive`",
                   (void)world_.start(make_exchange(Pattern::alltoall, host_, device)));
}

TEST_F(DeviceMemory, IsRefusedByOneSidedCalls) {
  const GpuMemory memory(GpuMemory::Kind::device, bytes_);
  std::uint64_t* const device = memory.as<std::uint64_t>().data();
  std::uint64_t* const word = symmetric_.data();
  for (int target = 0; target < job_.size(); ++target) {
    EXPECT_ON_DEVICE("`source`", job_.put_bytes(word, device, 8, target));
    EXPECT_ON_DEVICE("`source`", job_.start_put_bytes(word, device, bytes_, target));
    EXPECT_ON_DEVICE("`source`",
                     job_.put_signal_bytes(word, device, 8, word + 1, 1, target, Signal::set));
    EXPECT_ON_DEVICE("`destination`", job_.get_bytes(device, word, bytes_, target));
    EXPECT_ON_DEVICE("`old`", job_.start_atomic(Atomic::add, word, 8, 1, 0, target, device));
  }
  world_.barrier();
  EXPECT_EQ(symmetric_[0] + symmetric_[1], 0);
}

TEST_F(DeviceMemory, IsRefusedByCheckpointsAndRestores) {
  const GpuMemory memory(GpuMemory::Kind::device, bytes_);
  const Words device = memory.as<std::uint64_t>();
  EXPECT_ON_DEVICE("array 2 of 2", job_.checkpoint(1, host_, device));
  EXPECT_ON_DEVICE("array 1 of 1", job_.restore(device));
}

TEST_F(DeviceMemory, MayStandWhereACallIgnoresIt) {
  const GpuMemory memory(GpuMemory::Kind::device, bytes_);
  const std::vector<std::uint64_t> own(8192, job_.rank());
  world_.gather(own, job_.rank() == 0 ? Words(host_) : memory.as<std::uint64_t>(), 0);
  EXPECT_EQ(host_.back(), job_.rank() == 0 ? job_.size() - 1 : 0);
}

TEST_F(DeviceMemory, IsNeitherPinnedNorManagedMemory) {
  for (const auto kind : {GpuMemory::Kind::pinned, GpuMemory::Kind::managed}) {
    const GpuMemory memory(kind, bytes_);
    const Words words = memory.as<std::uint64_t>();
    fill_alltoall(world_, words, 1);
    world_.alltoall(words, words);
    EXPECT_TRUE(holds_alltoall(world_, words, 1));
  }
}

}  // namespace
}  // namespace landfall::test
