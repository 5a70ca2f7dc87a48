// A real socket on loopback, where a closed port answers with ICMP before the send returns.
#include <gtest/gtest.h>

#include "base/waiting.hpp"
#include "transport/udp/udp_socket.hpp"

namespace landfall {
namespace {

class SocketBesideDeadPeer : public testing::Test {
 protected:
  static constexpr int kSelf = 0;
  static constexpr int kAlive = 1;
  static constexpr int kDead = 2;

  SocketBesideDeadPeer() {
    // A socket that is connected elsewhere keeps its port, and refuses our datagrams.
    const sockaddr_in elsewhere = address_of(dead_);
    checked(connect(dead_.get(), reinterpret_cast<const sockaddr*>(&elsewhere), sizeof elsewhere),
            "connect");
  }

  static sockaddr_in address_of(const Fd& socket) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    checked(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size), "name");
    return address;
  }

  Fd open(int node) {
    Fd fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const sockaddr_in any_port{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    checked(bind(fd.get(), reinterpret_cast<const sockaddr*>(&any_port), sizeof any_port), "bind");
    config_->addresses[node].ports[0] = address_of(fd).sin_port;
    config_->ends[node][0].ip = IpAddress::loopback();
    return fd;
  }

  static void send(UdpSocket& from, std::initializer_list<int> peers) {
    std::vector<Outgoing> datagrams;
    for (const int peer : peers) datagrams.push_back({{}, {}, peer, false});
    from.send(datagrams);
  }

  static bool wakes_its_thread(const UdpSocket& socket, Duration within) {
    return wait_any_readable({socket.fd()}, clock_now() + within);
  }

  std::size_t count_arrivals(std::size_t expected) {
    std::size_t count = 0;
    while (count < expected && wakes_its_thread(alive_, std::chrono::seconds(5)))
      count += alive_.receive().size();
    return count + alive_.receive().size();
  }

  std::unique_ptr<EngineConfig> config_ = std::make_unique<EngineConfig>();
  std::unique_ptr<NodeStatus> status_ = std::make_unique<NodeStatus>();
  Counts counts_{};
  UdpSocket self_{RailSockets{open(kSelf)}, *config_, 0, *status_, counts_};
  UdpSocket alive_{RailSockets{open(kAlive)}, *config_, 0, *status_, counts_};
  Fd dead_ = open(kDead);
};

TEST_F(SocketBesideDeadPeer, LosesNothingForOthersInTheSameCall) {
  send(self_, {kDead, kAlive, kDead, kDead, kAlive});
  EXPECT_EQ(count_arrivals(2), 2U);
}

TEST_F(SocketBesideDeadPeer, LosesNothingForOthersInTheNextCall) {
  send(self_, {kDead});
  send(self_, {kAlive});
  EXPECT_EQ(count_arrivals(1), 1U);
}

TEST_F(SocketBesideDeadPeer, TakesWhatArrivedBehindTheError) {
  send(alive_, {kDead});
  send(self_, {kAlive});
  EXPECT_EQ(count_arrivals(1), 1U);
}

TEST_F(SocketBesideDeadPeer, LetsItsThreadSleepAgain) {
  for (const int last : {kAlive, kDead}) {
    send(self_, {kDead, last});
    EXPECT_TRUE(self_.receive().empty());
    EXPECT_FALSE(wakes_its_thread(self_, {}));
  }
}

}  // namespace
}  // namespace landfall
