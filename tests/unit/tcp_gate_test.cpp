#include "transport/fabric/tcp_gate.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "base/fd.hpp"

namespace landfall {
namespace {

constexpr int kMostSilentCallers = 16;

/// On loopback. It passes silent callers on at once, as Linux does in a flood.
struct EagerListener {
  EagerListener() {
    socklen_t size = sizeof place;
    checked(bind(socket.get(), address(), size), "bind");
    checked(listen(socket.get(), 1), "listen");
    checked(getsockname(socket.get(), address(), &size), "name a socket");
    const int never = 0;
    checked(setsockopt(socket.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &never, sizeof never), "hurry");
  }

  sockaddr* address() { return reinterpret_cast<sockaddr*>(&place); }

  Fd socket{::socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in place{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
};

class TcpGate : public testing::Test {
 protected:
  TcpGate() {
    segment_.config().job.nodes = segment_.config().job.lanes = 1;
    std::memcpy(segment_.card_addresses(0)[0].name.data(), &card_.place, sizeof card_.place);
    guard_tcp_ports(segment_);
  }

  int accept_silent_caller() {
    const int caller = sockets_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    checked(connect(caller, card_.address(), sizeof card_.place), "connect");
    const int accepted = checked(accept(card_.socket.get(), nullptr, nullptr), "accept");
    return sockets_.emplace_back(accepted).get();
  }
  void crowd_out_the_first() {
    for (int count = 0; count < kMostSilentCallers; ++count) accept_silent_caller();
  }

  Segment segment_{Segment::create(0, 1)};
  EagerListener card_;
  std::vector<Fd> sockets_;
};

TEST_F(TcpGate, EndsTheOldestOfTooManySilentCallers) {
  const int first = accept_silent_caller();
  char byte = 0;
  EXPECT_EQ(read(first, &byte, 1), -1);
  crowd_out_the_first();
  EXPECT_EQ(read(first, &byte, 1), 0);
}

TEST_F(TcpGate, SparesAListenerThatHasASilentCallersDescriptor) {
  const int first = accept_silent_caller();
  const EagerListener spare;
  ASSERT_EQ(dup2(spare.socket.get(), first), first);
  crowd_out_the_first();
  int listens = 0;
  socklen_t size = sizeof listens;
  getsockopt(first, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size);
  EXPECT_EQ(listens, 1);
}

}  // namespace
}  // namespace landfall
