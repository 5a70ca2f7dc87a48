#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>
#include <functional>
#include <random>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "launcher/rendezvous/guest.hpp"
#include "launcher/rendezvous/host.hpp"
#include "launcher/rendezvous/switchboard.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

TcpEndpoint listen_somewhere(const std::function<void(const TcpEndpoint&)>& listen) {
  for (std::random_device random;;) {
    auto endpoint = resolve_endpoint("127.0.0.1:" + std::to_string(10000 + random() % 20000));
    try {
      listen(endpoint);
      return endpoint;
    } catch (const Error&) {
      continue;
    }
  }
}

const sockaddr* generic(const TcpEndpoint& endpoint) { return endpoint.address.get(); }

/// A listener, and a relay in front of it that sees and may change what the caller sends.
class ConnectionTest : public testing::Test {
 protected:
  void run_until(const std::function<bool()>& condition) {
    for (const Time deadline = clock_now() + 30s; !condition();) {
      if (clock_now() > deadline) throw std::runtime_error("timed out");
      loop_.wait({}, clock_now() + 100us);
      relay();
      for (TlsConnection& caller : host_.take_callers()) callers_.push_back(std::move(caller));
      for (TlsConnection& caller : callers_) {
        for (Fields& fields : caller.take_messages()) received_.push_back(std::move(fields));
      }
    }
  }

  Fd connect_to_host() const {
    Fd socket(::socket(AF_INET, SOCK_STREAM, 0));
    checked(::connect(socket.get(), generic(host_address_), sizeof(sockaddr_in)), "connect");
    return socket;
  }

  static std::string take(const Fd& socket) {
    std::array<char, 4096> bytes{};
    const auto length = ::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    return {bytes.data(), static_cast<std::size_t>(std::max<ssize_t>(length, 0))};
  }
  static void give(const Fd& socket, const std::string& bytes) {
    ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  void relay() {
    if (Fd caller{::accept(relay_.get(), nullptr, nullptr)}) {
      near_ = std::move(caller);
      far_ = connect_to_host();
    }
    std::string bytes = take(near_);
    if (!bytes.empty()) tamper_(bytes);
    recorded_ += bytes;
    give(far_, bytes);
    give(near_, take(far_));
  }

  EventLoop loop_;
  Switchboard host_{loop_, "the token", {{"run.2"}}};
  Switchboard guest_{loop_, "the token", {{"run.2"}}};
  TcpEndpoint host_address_ = listen_somewhere([&](const auto& at) { host_.listen(at, 0, 1); });
  Fd relay_{::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  TcpEndpoint relay_address_ = listen_somewhere([&](const TcpEndpoint& at) {
    checked(::bind(relay_.get(), generic(at), sizeof(sockaddr_in)), "bind");
    checked(::listen(relay_.get(), 1), "listen");
  });
  Fd near_;
  Fd far_;
  std::function<void(std::string&)> tamper_ = [](std::string&) {};
  std::string recorded_;
  std::vector<TlsConnection> callers_;
  std::vector<Fields> received_;
};

TEST_F(ConnectionTest, DeliversMessagesOfAnySizeInOrder) {
  TlsConnection connection = guest_.call(host_address_.address);
  const std::vector<Fields> messages{{}, {""}, {"a", "b"}, {std::string(5 << 20, 'x')}, {"last"}};
  for (const Fields& fields : messages) connection.send(fields);
  run_until([&] { return received_.size() == messages.size(); });
  EXPECT_TRUE(received_ == messages);
}

TEST_F(ConnectionTest, ShowsNeitherTokenNorMessage) {
  TlsConnection connection = guest_.call(relay_address_.address);
  connection.send({"the job's key"});
  run_until([&] { return !received_.empty(); });
  EXPECT_THAT(recorded_, Not(HasSubstr("the token")));
  EXPECT_THAT(recorded_, Not(HasSubstr("job's key")));
}

TEST_F(ConnectionTest, TellsACallerOfAWrongTokenAndAdmitsNothing) {
  Switchboard stranger(loop_, "another token", {{"run.2"}});
  TlsConnection connection = stranger.call(host_address_.address);
  connection.send({"join"});
  run_until([&] { return !connection.ending().empty(); });
  EXPECT_EQ(connection.fault(), TlsConnection::Fault::wrong_token);
  EXPECT_FALSE(connection.authenticated());
  EXPECT_THAT(callers_, IsEmpty());
}

TEST_F(ConnectionTest, TellsBothSidesOfAnotherRunAndAdmitsNothing) {
  Switchboard outsider(loop_, "the token", {{"run.1"}, 5, Badge::Stage::open});
  TlsConnection connection = outsider.call(host_address_.address);
  connection.send({"join"});
  std::vector<Badge> turned_away;
  run_until([&] {
    if (turned_away.empty()) turned_away = host_.take_outsiders();
    return !connection.ending().empty() && !turned_away.empty();
  });
  EXPECT_EQ(connection.fault(), TlsConnection::Fault::other_run);
  EXPECT_FALSE(connection.authenticated());
  EXPECT_THAT(callers_, IsEmpty());
  EXPECT_EQ(turned_away.at(0).run.text, "run.1");
  EXPECT_EQ(turned_away.at(0).launcher, 5);
  EXPECT_EQ(turned_away.at(0).stage, Badge::Stage::open);
  EXPECT_EQ(outsider.take_outsiders().at(0).run.text, "run.2");
}

TEST_F(ConnectionTest, EndsInsteadOfDeliveringAChangedMessage) {
  TlsConnection connection = guest_.call(relay_address_.address);
  run_until([&] { return !callers_.empty(); });
  tamper_ = [](std::string& bytes) { bytes[bytes.size() / 2] ^= 1; };
  connection.send({"join"});
  run_until([&] { return !callers_.front().ending().empty(); });
  EXPECT_THAT(received_, IsEmpty());
}

TEST_F(ConnectionTest, RejectsAReplayedMessage) {
  TlsConnection connection = guest_.call(relay_address_.address);
  run_until([&] { return !callers_.empty(); });
  tamper_ = [](std::string& bytes) { bytes += bytes; };
  connection.send({"part"});
  run_until([&] { return !callers_.front().ending().empty(); });
  EXPECT_THAT(received_, ElementsAre(ElementsAre("part")));
}

TEST_F(ConnectionTest, RejectsAReplayedConnection) {
  TlsConnection connection = guest_.call(relay_address_.address);
  connection.send({"join"});
  run_until([&] { return !received_.empty(); });
  const Fd replay = connect_to_host();
  give(replay, recorded_);
  run_until([&] {
    std::array<char, 4096> bytes{};
    const auto length = ::recv(replay.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    return length == 0 || (length < 0 && errno != EAGAIN);
  });
  EXPECT_EQ(callers_.size(), 1);
  EXPECT_EQ(received_.size(), 1);
}

TEST_F(ConnectionTest, ARecordingDoesNotTellTheRightGuessFromAWrongOne) {
  TlsConnection connection = guest_.call(relay_address_.address);
  run_until([&] { return !callers_.empty(); });
  const auto answer_of_own_listener = [&](const char* guess) {
    Switchboard listener(loop_, guess, {{"run.2"}});
    host_address_ = listen_somewhere([&](const auto& at) { listener.listen(at, 0, 1); });
    const Fd replay = connect_to_host();
    give(replay, recorded_);
    std::size_t bytes = 0;
    run_until([&] {
      std::array<char, 4096> some{};
      const auto length = ::recv(replay.get(), some.data(), some.size(), MSG_DONTWAIT);
      bytes += std::max<ssize_t>(length, 0);
      return length == 0 || (length < 0 && errno != EAGAIN);
    });
    return bytes;
  };
  EXPECT_EQ(answer_of_own_listener("the token"), answer_of_own_listener("a wrong guess"));
}

/// The time that it passes to the launchers stands still.
void expect_a_gather_to_fail_in_time(int victim) {
  EventLoop loop;
  Party party{.nodes = 2, .layout = "two", .timeout = 60s, .silence = 3s};
  std::array<std::unique_ptr<Rendezvous>, 2> launchers;
  const TcpEndpoint address = listen_somewhere([&](const TcpEndpoint& endpoint) {
    launchers[0] = std::make_unique<Host>(party, Meeting{endpoint, "token", {"run"}}, loop);
  });
  party.node = 1;
  launchers[1] = std::make_unique<Guest>(party, Meeting{address, "token", {"run"}}, loop);
  const Time now = clock_now();
  while (launchers[1]->advance(now).empty()) {
    loop.wait({}, clock_now() + 1ms);
    launchers[0]->advance(now);
  }
  Rendezvous& survivor = *launchers[1 - victim];
  survivor.send({message::kPart, "mine"});
  launchers[victim].reset();
  do {
    loop.wait({}, clock_now() + 1ms);
    survivor.advance(now);
  } while (survivor.deadline() > now + 10s);
  EXPECT_THAT(survivor.advance(now + 4s), IsEmpty());
  EXPECT_THAT(survivor.advance(now + 4600ms),
              ElementsAre(ElementsAre(message::kClosed, HasSubstr("lost node"))));
}

TEST(KilledLauncher, OfNode0FailsAGatherWellWithinFiveSeconds) {
  expect_a_gather_to_fail_in_time(0);
}
TEST(KilledLauncher, OfAGuestFailsAGatherWellWithinFiveSeconds) {
  expect_a_gather_to_fail_in_time(1);
}

}  // namespace
}  // namespace landfall
