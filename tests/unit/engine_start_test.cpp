#include "runtime/engine_start.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <filesystem>

#include "settings/interface_choice.hpp"

namespace landfall::test {
namespace {

/// What the kernel has granted the socket of this process that has `port`.
int receive_buffer_at(std::uint16_t port) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(entry.path().filename());
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(fd, reinterpret_cast<sockaddr*>(&address), &size);
    if (address.sin_family != AF_INET || address.sin_port != port) continue;
    int bytes = 0;
    size = sizeof bytes;
    getsockopt(fd, SOL_SOCKET, SO_RCVBUF, &bytes, &size);
    return bytes;
  }
  return 0;
}

TEST(SmallSocketBuffer, LimitsTheLanesButNotTheVerdict) {
  Settings usual_settings;
  usual_settings.socket_buffer_bytes = 4 << 20;
  Settings small_settings;
  small_settings.socket_buffer_bytes = 16 << 10;
  Topology topology;
  topology.lanes = 1;
  const std::vector<Network> rails = {{{Card(offer_interfaces("", false).front())}}};
  const EngineStart usual(usual_settings, topology, rails, 0);
  const EngineStart small(small_settings, topology, rails, 0);

  const auto& ports = small.announcement().address.ports;
  EXPECT_EQ(receive_buffer_at(ports[kControl]),
            receive_buffer_at(usual.announcement().address.ports[kControl]));
  EXPECT_EQ(receive_buffer_at(ports[0]), 2 * small_settings.socket_buffer_bytes);
  EXPECT_LT(small.announcement().socket_bytes, receive_buffer_at(ports[0]));
}

}  // namespace
}  // namespace landfall::test
