// Real sockets on loopback, where a datagram keeps its pages until it is read.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/bound_socket.hpp"
#include "base/hash.hpp"
#include "base/waiting.hpp"
#include "transport/udp/udp_socket.hpp"

namespace {

enum class Refusal : std::uint8_t { none, pages, splice };
Refusal refusal = Refusal::none;
int splices = 0;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" {
decltype(vmsplice) __real_vmsplice, __wrap_vmsplice;
decltype(splice) __real_splice, __wrap_splice;

/// A pipe that is too small takes only some.
ssize_t __wrap_vmsplice(int pipe, const iovec* parts, std::size_t count, unsigned flags) {
  return __real_vmsplice(pipe, parts, refusal == Refusal::pages ? 2 : count, flags);
}

ssize_t __wrap_splice(int from, off64_t* from_offset, int to, off64_t* to_offset, std::size_t bytes,
                      unsigned flags) {
  const ssize_t count = __real_splice(refusal == Refusal::splice ? -1 : from, from_offset, to,
                                      to_offset, bytes, flags);
  splices += count > 0 ? 1 : 0;
  return count;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {
namespace {

class ByReference : public testing::Test {
 protected:
  static constexpr std::size_t kBlock = 8 << 10;
  static constexpr int kTrain = 7;

  ByReference() {
    refusal = Refusal::none;
    splices = 0;
    Random random(1);
    std::ranges::generate(blocks_, [&] { return static_cast<std::byte>(random.next()); });
    sockets_[0].refer_to(buffers_);
  }
  void TearDown() override { refusal = Refusal::none; }

  UdpSocket open(int node) {
    BoundSocket bound = bind_udp(IpAddress::loopback());
    config_->offload = true;
    config_->job.nodes = 3;
    config_->ends[node][0].ip = IpAddress::loopback();
    config_->addresses[node].ports[0] = bound.port;
    return {RailSockets{std::move(bound.socket)}, *config_, 0, *status_, counts_};
  }

  void send_train(int peer, std::size_t start = 0, std::size_t size = kBlock) {
    std::vector<Outgoing> train;
    for (int i = 0; i < kTrain; ++i) {
      const std::size_t offset = start + i * size;
      Outgoing& datagram = train.emplace_back(Header{.kind = Kind::put, .address = {9, offset}},
                                              Bytes(blocks_).subspan(offset, size), peer);
      address(datagram.header, datagram.payload, config_->job.key, 0, peer, 0);
    }
    sockets_[0].send(train);
  }

  /// Of a train's datagrams, those that pass their checksum and hold what the blocks now do.
  int count_whole(int node) {
    int whole = 0;
    for (int left = kTrain; left > 0 && wait_any_readable({sockets_[node].fd()},
                                                          clock_now() + std::chrono::seconds(5));) {
      for (const auto& [bytes, waited] : sockets_[node].receive()) {
        --left;
        const std::optional<Datagram> datagram = unseal(bytes, config_->job, node, 0);
        if (!datagram) continue;
        const auto [offset, size] =
            std::pair(datagram->header.address.offset, datagram->payload.size());
        EXPECT_EQ(std::memcmp(datagram->payload.data(), &blocks_[offset], size), 0);
        ++whole;
      }
    }
    return whole;
  }

  std::unique_ptr<EngineConfig> config_ = std::make_unique<EngineConfig>();
  std::unique_ptr<NodeStatus> status_ = std::make_unique<NodeStatus>();
  Counts counts_{};
  std::vector<std::byte> blocks_ = std::vector<std::byte>(10 * kBlock);
  std::array<Bytes, 1> buffers_{blocks_};
  std::array<UdpSocket, 3> sockets_{open(0), open(1), open(2)};
};

TEST_F(ByReference, TrainsArriveWholeAtAnySizeAndAlignment) {
  for (const std::size_t size : {1376, 4096, 6000, 8192, 8768, 9248}) {
    for (std::size_t start = 0; start < 4096; start += 311) {
      send_train(1, start, size);
      ASSERT_EQ(count_whole(1), kTrain) << size << " bytes from " << start;
    }
  }
  if (splices == 0) GTEST_SKIP() << "this kernel takes no train by reference";
}

TEST_F(ByReference, ABlockThatChangesOnItsWayFailsItsChecksum) {
  send_train(1);
  if (splices == 0) GTEST_SKIP() << "this kernel takes no train by reference";
  blocks_[kTrain * kBlock - 1] ^= std::byte{1};
  EXPECT_EQ(count_whole(1), kTrain - 1);
}

TEST_F(ByReference, WhatLiesElsewhereIsCopied) {
  buffers_[0] = buffers_[0].first(kTrain * kBlock - 1);
  send_train(1);
  EXPECT_EQ(count_whole(1), kTrain);
  EXPECT_EQ(splices, 0);
}

TEST_F(ByReference, APausedPeerKeepsItsHeaders) {
  send_train(1);
  for (int i = 0; i < 2000; ++i) {
    send_train(2, 64);
    ASSERT_EQ(count_whole(2), kTrain);
  }
  EXPECT_EQ(count_whole(1), kTrain);
}

class RefusedReference : public ByReference, public testing::WithParamInterface<Refusal> {};

TEST_P(RefusedReference, LosesNothingAndLeavesNothingForTheNextTrain) {
  refusal = GetParam();
  send_train(1);
  refusal = Refusal::none;
  EXPECT_EQ(count_whole(1), kTrain);
  for (int i = 0; i < 300; ++i) {
    send_train(2, 64);
    ASSERT_EQ(count_whole(2), kTrain);
  }
  EXPECT_TRUE(sockets_[1].receive().empty());
}

INSTANTIATE_TEST_SUITE_P(By, RefusedReference, testing::Values(Refusal::pages, Refusal::splice));

}  // namespace
}  // namespace landfall
