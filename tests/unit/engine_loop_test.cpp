// The control thread dates each arrival. A wrong date looks like a queue, and puts off the verdict.
#include "engine/engine_loop.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "base/bound_socket.hpp"

namespace landfall {
namespace {

/// A control thread whose socket sends to itself.
class ControlArrival : public testing::Test {
 protected:
  static constexpr Duration kPause = std::chrono::milliseconds(50);

  /// Takes one datagram, and halts.
  struct Reader {
    void begin(Time time) {
      now = time;
      if (in_first_pass) std::exchange(in_first_pass, nullptr)();
    }
    void receive(Bytes /*bytes*/, Duration waited) { arrived = now - waited; }
    static bool finish() { return false; }
    Reader& egress() { return *this; }
    static std::span<const Outgoing> pending() { return {}; }
    static void clear() {}
    static Time deadline() { return kNever; }
    bool halted() const { return arrived != kNever; }

    std::function<void()> in_first_pass;
    Time now = {};
    Time arrived = kNever;
  };

  Fd open() {
    BoundSocket bound = bind_udp(IpAddress::loopback());
    config_->ends[0][0].ip = IpAddress::loopback();
    config_->addresses[0].ports[kControl] = bound.port;
    return std::move(bound.socket);
  }

  void send() { socket_.send(std::array{Outgoing{{}, {}, 0, false}}); }

  Time date_of_arrival(std::function<void()> in_first_pass = nullptr) {
    Reader reader{std::move(in_first_pass)};
    const Fd no_doorbell;
    EngineLoop(socket_, no_doorbell, status_->threads[kControl], false, 1).run(reader, HomeCore());
    return reader.arrived;
  }

  std::unique_ptr<EngineConfig> config_ = std::make_unique<EngineConfig>();
  std::unique_ptr<NodeStatus> status_ = std::make_unique<NodeStatus>();
  UdpSocket socket_{RailSockets{open()}, *config_, kControl, *status_,
                    status_->threads[kControl].counts};
};

TEST_F(ControlArrival, IsNotPutOffByAPauseBeforeThePass) {
  // The kernel takes a moment to begin stamping, after the first socket has asked for that.
  for (int left = 100; left > 0; --left) {
    send();
    const Time sent = clock_now();
    std::this_thread::sleep_for(kPause);
    if (date_of_arrival() < sent + kPause / 2) return;
  }
  FAIL() << "the time in the socket counts as time on the way";
}

TEST_F(ControlArrival, IsNotBroughtForwardByAPauseWithinThePass) {
  Time sent;
  const Time arrived = date_of_arrival([&] {
    std::this_thread::sleep_for(kPause);
    sent = clock_now();
    send();
  });
  EXPECT_GT(arrived, sent - kPause / 2);
}

}  // namespace
}  // namespace landfall
