// Any user may call a local socket's name, and attach descriptors whose last close takes long.

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <random>
#include <thread>

#include "../system/another_user.hpp"
#include "base/waiting.hpp"
#include "launcher/pmi/own_user.hpp"
#include "shm/doorbells.hpp"
#include "shm/handover.hpp"

namespace landfall::test {
namespace {

constexpr std::chrono::seconds kLinger(40);

class Strangers : public testing::Test {
 protected:
  sockaddr_in listen_on_loopback() const {
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    socklen_t size = sizeof address;
    auto* const generic = reinterpret_cast<sockaddr*>(&address);
    checked(bind(tcp_listener_.get(), generic, size), "bind");
    checked(listen(tcp_listener_.get(), 4), "listen");
    checked(getsockname(tcp_listener_.get(), generic, &size), "find the port");
    return address;
  }

  static Fd call(const sockaddr_in& port) {
    Fd connection(socket(AF_INET, SOCK_STREAM, 0));
    checked(connect(connection.get(), reinterpret_cast<const sockaddr*>(&port), sizeof port),
            "connect");
    return connection;
  }

  /// Sends the only descriptor of a socket that lingers over data which nobody reads.
  void send_lingering_socket(const Fd& connection) const {
    const Fd sender = call(listen_on_loopback());
    const std::string data(1 << 16, 'x');
    while (send(sender.get(), data.data(), data.size(), MSG_DONTWAIT) > 0) continue;
    const linger wait{1, kLinger.count()};
    checked(setsockopt(sender.get(), SOL_SOCKET, SO_LINGER, &wait, sizeof wait), "linger");
    ASSERT_EQ(send_parcel(connection, "0", {sender.get()}), 0);
  }

  Fd call() const {
    Fd connection(socket(AF_UNIX, SOCK_SEQPACKET, 0));
    checked(connect(connection.get(), name_.generic(), name_.size), "connect");
    return connection;
  }

  const LocalName& name() const { return name_; }
  const Fd& tcp_listener() const { return tcp_listener_; }

 private:
  LocalName name_{std::uint64_t{std::random_device()()} << 32 | getpid()};
  Fd tcp_listener_{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
};

TEST_F(Strangers, CannotPutAnythingInADoorbell) {
  const auto status = std::make_unique<NodeStatus>();
  Doorbells doorbells(*status, std::random_device()(), {1, 2});
  const Fd doorbell = doorbells.listen_as_thread(kControl);
  LocalName seen(0);
  getsockname(doorbell.get(), reinterpret_cast<sockaddr*>(&seen.address), &seen.size);
  const Fd stranger(socket(AF_UNIX, SOCK_DGRAM, 0));
  for (const std::string_view text : {"", "1234", "12345678", "123456789"})
    EXPECT_GE(sendto(stranger.get(), text.data(), text.size(), 0, seen.generic(), seen.size), 0);
  EXPECT_FALSE(wait_readable(doorbell, clock_now()));

  status->threads[kControl].asleep = 1;
  doorbells.wake_thread(kControl);
  EXPECT_TRUE(wait_readable(doorbell, clock_now()));
}

TEST_F(Strangers, CannotHoldUpTheOneWhoHangsUpOnThem) {
  const Fd listener = listen_locally(name());
  Fd connection;
  if (!as_another_user([&] { connection = call(); }))
    GTEST_SKIP() << "only root can take another user's id";
  send_lingering_socket(connection);
  const Time start = clock_now();
  EXPECT_FALSE(accept_locally(listener));
  EXPECT_LT(clock_now() - start, kLinger / 2);
}

TEST_F(Strangers, CannotHoldUpTheCloseOfAListener) {
  Fd listener = listen_locally(name());
  send_lingering_socket(call());
  const Time start = clock_now();
  stop_listening(listener);
  EXPECT_THROW(call(), Error);
  listener = Fd();
  EXPECT_LT(clock_now() - start, kLinger / 2);
}

TEST_F(Strangers, CannotKeepAListenerFromItsOwnUser) {
  if (!as_another_user([] {})) GTEST_SKIP() << "only root can take another user's id";
  const Fd listener = listen_locally(name());
  const Fd own = connect_locally(name());
  std::atomic<int> calls = 0;
  std::array<std::jthread, 3> callers;
  for (std::jthread& caller : callers) {
    caller = std::jthread([&] {
      as_another_user([&] { EXPECT_THROW(for (; calls < 10 * SOMAXCONN; ++calls) call(), Error); });
    });
  }
  while (calls < 100) std::this_thread::yield();
  EXPECT_EQ(accept_waiting(listener).size(), 1);
  stop_listening(listener);
}

TEST_F(Strangers, CannotKeepTheServerOfMpiFromItsRanks) {
  const sockaddr_in port = listen_on_loopback();
  std::array<Fd, 2> calls;
  if (!as_another_user([&] { std::ranges::generate(calls, [&] { return call(port); }); }))
    GTEST_SKIP() << "only root can take another user's id";
  EXPECT_LT(accept_own_user(tcp_listener().get(), nullptr, nullptr, 0), 0);
  EXPECT_EQ(errno, EAGAIN);
  EXPECT_TRUE(wait_readable(tcp_listener(), clock_now() + kLinger / 8))
      << "it returns after each call";
}

TEST_F(Strangers, CannotSendToASocketThatOnlyHoldsAName) {
  const Fd holder = open_deaf_socket();
  ASSERT_EQ(bind(holder.get(), name().generic(), name().size), 0);
  const Fd stranger(socket(AF_UNIX, SOCK_DGRAM, 0));
  ASSERT_EQ(connect(stranger.get(), name().generic(), name().size), 0);
  EXPECT_LT(send(stranger.get(), "x", 1, MSG_NOSIGNAL), 0);
}

}  // namespace
}  // namespace landfall::test
