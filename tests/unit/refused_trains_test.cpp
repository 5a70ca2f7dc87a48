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
bool lacks_gso = false;
int last_flags = 0;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker names them.
extern "C" {
int __real_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags);
int __real_setsockopt(int fd, int level, int option, const void* value, socklen_t size);

int __wrap_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  const msghdr& first = messages[0].msg_hdr;
  if (lacks_gso && first.msg_controllen != 0) return errno = EIO, -1;
  if (refusal_of == nullptr) return __real_sendmmsg(fd, messages, count, flags);
  last_flags = flags;
  std::size_t bytes = 0;
  for (const iovec& part : std::span(first.msg_iov, first.msg_iovlen)) bytes += part.iov_len;
  errno = refusal_of(bytes / sizeof(landfall::Header));  // These tests send bare headers.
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
    lacks_gro = lacks_gso = false;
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

TEST_F(RefusingKernel, ThatCutsNothingStillGetsALoneLargeDatagram) {
  open();
  config_->job.mtu = 9000;
  lacks_gso = true;
  const std::vector<std::byte> payload(8192);
  socket_->send(std::array{Outgoing{{}, payload}});
  EXPECT_EQ(count_arrivals(1), 1U);
  EXPECT_TRUE(socket_->refused().empty());
  EXPECT_EQ(status_->paths.last(0, 9000).mtu, 9000);
}

TEST_F(RefusingKernel, GetsTrainsOfAnyMixOfSizesWhole) {
  open();
  Random random(1);
  std::vector<std::byte> noise(9000);
  for (std::byte& each : noise) each = static_cast<std::byte>(random.next());
  for (const std::size_t least : {0, 1200, 3800, 8000}) {
    datagrams_.assign(std::min<std::size_t>(70, 70'000 / (least + 300)), {});
    for (Outgoing& each : datagrams_)
      each.payload = Bytes(noise).subspan(random.next() % 64, least + random.next() % 300);
    datagrams_.back().is_held = true;
    socket_->send(datagrams_);
    for (std::span rest(datagrams_); !rest.empty();) {
      ASSERT_TRUE(wait_any_readable({socket_->fd()}, clock_now() + std::chrono::seconds(5)));
      for (const auto& [bytes, waited] : socket_->receive()) {
        std::vector<std::byte> sent;
        append(sent, bytes_of(rest.front().sealed_header()));
        append(sent, rest.front().payload);
        ASSERT_LE(sent.size(), bytes.size());
        sent.resize(bytes.size());  // Padding shows nothing of earlier trains.
        ASSERT_TRUE(std::ranges::equal(bytes, sent));
        rest = rest.subspan(1);
      }
    }
  }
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
