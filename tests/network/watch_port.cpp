// Shows node 1's limit on what may be on its way to it, and how much node 0 really has out.
//
//   watch_port PID BYTES    in node 0's network, with node 1's engine, for puts of so many bytes
//
// It prints node 1's PortRoom and its least round trip in microseconds, both as they were at the
// start. Then it prints the most bytes of puts that a socket has had out. The tap sees each
// acknowledgment before the sender does, so no delay of any process makes that too high.

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <map>

#include "base/fd.hpp"
#include "shm/handover.hpp"
#include "shm/segment.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {
namespace {

/// A packet, of which only the first datagram is read.
struct Train {
  bool is_incoming;
  std::ptrdiff_t thread;  ///< Whose connection it is. Source ports vary with the flow.
  Header header;
  std::uint64_t bytes;
};

class Tap {
 public:
  Tap() : socket_(checked(socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_ALL)), "tap the network")) {
    const int room = 1 << 29;  // For all that it is to see, however late it reads.
    checked(setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room), "make room");
  }

  /// Empty if the packet is not the job's.
  std::optional<Train> next(const EngineConfig& config) const {
    std::array<std::byte, 256> front{};
    sockaddr_ll link{};
    socklen_t size = sizeof link;
    const std::uint64_t bytes =
        checked(recvfrom(socket_.get(), front.data(), front.size(), MSG_TRUNC,
                         reinterpret_cast<sockaddr*>(&link), &size),
                "read the tap");
    const bool is_ipv6 = link.sll_protocol == htons(ETH_P_IPV6);
    Bytes rest =
        Bytes(front).subspan(is_ipv6 ? sizeof(ip6_hdr) : kIpAndUdpHeaders - sizeof(udphdr));
    const udphdr udp = take<udphdr>(rest).value();
    const Header header = take<Header>(rest).value();
    if (header.key != config.job.key) return std::nullopt;
    const bool is_incoming = link.sll_pkttype != PACKET_OUTGOING;
    const auto& ports = config.addresses[is_incoming ? 0 : 1].ports;
    return Train{is_incoming, std::ranges::find(ports, udp.dest) - ports.begin(), header, bytes};
  }

 private:
  Fd socket_;
};

void watch(const char* engine, std::uint64_t bytes) {
  const std::string path = fmt::format("/proc/{}/fd/{}", engine, int{kSegmentFd});
  const Segment segment(Fd(checked(open(path.c_str(), O_RDWR), "open the node's memory")));
  fmt::print("{} {} ", segment.status().port_room.room(),
             segment.status().round_trips[0].get() / std::chrono::microseconds(1));

  const Tap tap;
  // By thread: the bytes of the trains that are out, by their first numbers.
  std::map<std::ptrdiff_t, std::map<std::uint64_t, std::uint64_t>> flights;
  std::uint64_t most_out = 0;
  for (std::uint64_t seen = 0; seen < bytes;) {
    const std::optional<Train> train = tap.next(segment.config());
    if (!train) continue;
    auto& flight = flights[train->thread];
    if (train->is_incoming) {
      flight.erase(flight.begin(), flight.lower_bound(train->header.feedback.next));
    } else if (train->header.kind == Kind::put) {
      flight.emplace(train->header.number, train->bytes);
      std::uint64_t out = 0;
      for (const auto& [number, size] : flight) out += size;
      most_out = std::max(most_out, out);
      seen += train->bytes;
    }
  }
  fmt::print("{}\n", most_out);
}

}  // namespace
}  // namespace landfall

int main(int /*argc*/, char** argv) try {
  landfall::watch(argv[1], std::stoul(argv[2]));
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "watch_port: %s\n", error.what());
  return 1;
}
