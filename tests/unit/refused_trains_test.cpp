// Kernels that refuse trains, played by wrappers round the real calls on loopback.
#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <sys/resource.h>

#include "base/bound_socket.hpp"
#include "base/waiting.hpp"
#include "transport/udp/udp_socket.hpp"

namespace {

/// The errno for a send of so many datagrams, or 0.
int (*refusal_of)(std::size_t datagrams) = nullptr;
bool lacks_gro = false;
int last_flags = 0;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker names them.
extern "C" {
int __real_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags);
int __real_setsockopt(int fd, int level, int option, const void* value, socklen_t size);

int __wrap_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  if (refusal_of == nullptr) return __real_sendmmsg(fd, messages, count, flags);
  last_flags = flags;
  // These tests send bare headers, so each part is a datagram.
  errno = refusal_of(messages[0].msg_hdr.msg_iovlen);
  return errno != 0 ? -1 : __real_sendmmsg(fd, messages, 1, flags);
}

int __wrap_setsockopt(int fd, int level, int option, const void* value, socklen_t size) {
  if (lacks_gro && level == SOL_UDP && option == UDP_GRO) return errno = ENOPROTOOPT, -1;
  return __real_setsockopt(fd, level, option, value, size);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace landfall {
namespace {

/// A socket that is its own peer.
class RefusingKernel : public testing::Test {
 protected:
  void TearDown() override {
    refusal_of = nullptr;
    lacks_gro = false;
  }

  void open(bool offload = true) {
    BoundSocket bound = bind_udp(IpAddress::loopback());
    config_->job.mtu = 1500;
    config_->offload = offload;
    config_->addresses[0].ports[0] = bound.port;
    config_->ends[0][0].ip = IpAddress::loopback();
    socket_ = std::make_unique<UdpSocket>(RailSockets{std::move(bound.socket)}, *config_, 0,
                                          *status_, counts_);
  }

  void send(std::size_t count) {
    datagrams_.assign(count, {});
    socket_->send(datagrams_);
  }
  std::size_t count_arrivals(std::size_t expected) {
    std::size_t count = 0;
    while (count < expected &&
           wait_any_readable({socket_->fd()}, clock_now() + std::chrono::seconds(5)))
      count += socket_->receive().size();
    return count;
  }
  bool takes_trains() const { return status_->paths.last(0, 1500).takes_trains; }
  const Link& link() const { return status_->links[0].rails[0]; }

  std::unique_ptr<EngineConfig> config_ = std::make_unique<EngineConfig>();
  std::unique_ptr<NodeStatus> status_ = std::make_unique<NodeStatus>();
  std::unique_ptr<UdpSocket> socket_;
  std::vector<Outgoing> datagrams_;
  Counts counts_{};
};

TEST_F(RefusingKernel, GetsARefusedTrainAgainInSingleDatagrams) {
  open();
  refusal_of = [](std::size_t datagrams) { return datagrams > 1 ? EIO : 0; };
  send(10);
  EXPECT_EQ(count_arrivals(10), 10U);
  EXPECT_FALSE(takes_trains());
}

TEST_F(RefusingKernel, ThatTakesNoTrainOf64GetsShorterOnes) {
  open();
  static int refusals = 0;
  refusal_of = [](std::size_t datagrams) { return datagrams < 64 ? 0 : (++refusals, EINVAL); };
  for (int round = 0; round < 3; ++round) {
    refusals = 0;
    send(64);
    ASSERT_EQ(count_arrivals(64), 64U);
    EXPECT_EQ(refusals != 0, round == 0);
  }
  EXPECT_TRUE(takes_trains());
}

TEST_F(RefusingKernel, IsToldThatANeighbourLivesOnlyOnceItIsHeard) {
  open();
  refusal_of = [](std::size_t /*datagrams*/) { return 0; };
  for (const bool is_heard : {false, true, false}) {
    if (is_heard) status_->links[0].rails[0].on_heard(clock_now());
    send(1);
    EXPECT_EQ((last_flags & MSG_CONFIRM) != 0, is_heard);
  }
}

TEST_F(RefusingKernel, NeedsNoGroWithoutOffload) {
  lacks_gro = true;
  EXPECT_THROW(open(), Error);
  open(false);
  send(3);
  EXPECT_EQ(count_arrivals(3), 3U);
}

TEST_F(RefusingKernel, TakesALinkDownWithoutARouteButNotWithAFullQueue) {
  open();
  refusal_of = [](std::size_t /*datagrams*/) { return ENOBUFS; };
  send(3);
  ASSERT_EQ(socket_->refused().size(), 1U);
  EXPECT_EQ(socket_->refused()[0].datagrams.size(), 3U);
  EXPECT_EQ(link().refusal({}), ENOBUFS);
  EXPECT_EQ(link().state(), LinkState::up);
  refusal_of = [](std::size_t /*datagrams*/) { return ENETUNREACH; };
  send(1);
  EXPECT_EQ(link().refusal({}), ENETUNREACH);
  EXPECT_EQ(link().state(), LinkState::down);
}

TEST_F(RefusingKernel, KeepsHalfOfAllDescriptorsFromSpareFlows) {
  config_->ends[0][0].ip = IpAddress::loopback();
  SourcePorts ports({bind_udp(IpAddress::loopback()).socket}, *config_);
  const int spare = ports.of({0, 1});
  EXPECT_NE(spare, ports.listening());
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit tight{static_cast<rlim_t>(spare) * 2, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &tight);
  const int next = ports.of({0, 2});
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(next, ports.listening());
}

}  // namespace
}  // namespace landfall
