#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "fake_driver.hpp"
#include "forms.hpp"
#include "world.hpp"

namespace {

constexpr int kBlock = 4096;

class Device : public testing::Test {
 protected:
  void TearDown() override {
    std::vector<int> ranks(size_);
    MPI_Allgather(&rank_, 1, MPI_INT, ranks.data(), 1, MPI_INT, MPI_COMM_WORLD);
    EXPECT_EQ(ranks.back(), size_ - 1);
  }

  int rank_ = rank_in(MPI_COMM_WORLD);
  int size_ = size_of(MPI_COMM_WORLD);
  std::vector<int> host_ = std::vector<int>(kBlock * size_);
  std::size_t bytes_ = host_.size() * sizeof(int);
};

// The report shows who ran these four calls.
TEST_F(Device, OfOneMemberLeavesABlockingCallToMpi) {
  const GpuMemory memory(GpuMemory::Kind::readable_device, bytes_);
  std::vector<int> other(host_.size());
  for (const int owner : {0, size_ - 1}) {
    for (const bool in_place : {false, true}) {
      const std::span first = rank_ == owner ? memory.as<int>() : host_;
      const std::span receive = in_place || owner == 0 ? first : other;
      const std::span send = !in_place && owner == 0 ? other : first;
      std::iota(send.begin(), send.end(), rank_ * size_ * kBlock);
      MPI_Alltoall(in_place ? MPI_IN_PLACE : send.data(), kBlock, MPI_INT, receive.data(), kBlock,
                   MPI_INT, MPI_COMM_WORLD);
      int wrong = 0;
      for (int i = 0; i < std::ssize(receive); ++i)
        wrong += receive[i] != (i / kBlock * size_ + rank_) * kBlock + i % kBlock;
      EXPECT_EQ(wrong, 0);
    }
  }
}

TEST_F(Device, IsRefusedInACallThatDoesNotBlock) {
  const GpuMemory memory(GpuMemory::Kind::device, bytes_);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (const Form form : {Form::non_blocking, Form::persistent}) {
    const int status =
        COLLECTIVE(Alltoall, alltoall)(form, memory.as<int>().data(), kBlock, MPI_INT, host_.data(),
                                       kBlock, MPI_INT, MPI_COMM_WORLD);
    int kind = MPI_SUCCESS;
    MPI_Error_class(status, &kind);
    EXPECT_EQ(kind, MPI_ERR_BUFFER);
  }
}

TEST(DeviceAborts, WithTheSettingThatHelps) {
  const GpuMemory memory(GpuMemory::Kind::device, 4096);
  const int own = 0;
  COLLECTIVE(Allgather, allgather)
  (Form::non_blocking, &own, 1, MPI_INT, memory.as<int>().data(), 1, MPI_INT, MPI_COMM_WORLD);
}

}  // namespace
