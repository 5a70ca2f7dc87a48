#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>
#include <vector>

#include "shm/segment.hpp"
#include "transport/udp/egress.hpp"

namespace landfall {

/// The socket of a rank, a lane or a control thread. It hands the kernel runs of equal datagrams as
/// trains, and takes them so.
class UdpSocket {
 public:
  struct Received {
    Bytes bytes;
    Duration waited;  ///< In the socket.
  };

  UdpSocket(Fd socket, const EngineConfig& config, int thread, PathLimits& paths, Counts& counts);

  int fd() const { return socket_.get(); }

  /// What the kernel refuses is lost, as on any network, and the protocol sends it again.
  void send(std::span<const Outgoing> datagrams);
  /// What has arrived, without waiting. Valid until the next call.
  std::span<const Received> receive();
  /// Whether the last receive() may have left more in the socket.
  bool may_have_more() const { return may_have_more_; }

 private:
  struct Train {
    std::size_t first_part = 0;
    int node = 0;
    std::uint16_t segment = 0;
    bool is_single = true;
    sockaddr_in address = {};
    alignas(cmsghdr)
        std::array<char, CMSG_SPACE(sizeof segment) + CMSG_SPACE(sizeof(in_pktinfo))> control = {};
  };

  struct Inlet {
    alignas(kCacheLine) std::array<std::byte, 65536> bytes;
    alignas(
        cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> control;
    iovec part;
  };

  void forget_trains();
  void add_train(std::span<const Outgoing> datagrams);
  /// False if the socket stays full, so that the rest is better dropped.
  bool send_trains();
  bool send_messages();
  /// Empties the queue of errors, and says whether it held any from ICMP. This must follow every
  /// call that fails, since poll() does not sleep while one is queued.
  bool read_icmp_errors();
  void on_too_large(std::uint32_t ip, int path_mtu);
  void on_refusal(const Train& train);

  Fd socket_;
  const EngineConfig& config_;
  int thread_;
  MtuSearch mtus_;
  Counts& counts_;
  bool may_have_more_ = false;

  std::vector<Train> trains_;
  std::vector<Header> headers_;  ///< Sealed.
  std::vector<iovec> parts_;
  std::vector<mmsghdr> messages_;

  std::unique_ptr<Inlet[]> inlets_;
  std::vector<mmsghdr> arrivals_;
  std::vector<Received> received_;
};

}  // namespace landfall
