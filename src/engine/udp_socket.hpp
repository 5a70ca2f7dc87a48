#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <vector>

#include "shm/segment.hpp"
#include "transport/udp/egress.hpp"

namespace landfall {

/// One thread's socket. It hands the kernel runs of equal datagrams as trains, and takes them so.
class UdpSocket {
 public:
  UdpSocket(Fd socket, const EngineConfig& config, int thread);

  int fd() const { return socket_.get(); }
  /// How many bytes of datagrams the receive buffer can be relied on to hold.
  std::uint64_t capacity() const;

  /// What the kernel refuses is lost, as on any network, and the protocol sends it again.
  void send(std::span<const Outgoing> datagrams);
  /// What has arrived, without waiting. Valid until the next call.
  std::span<const Bytes> receive();
  /// Whether the last receive() may have left more in the socket.
  bool may_have_more() const { return may_have_more_; }

 private:
  struct Train {
    std::size_t first_part = 0;
    sockaddr_in address = {};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control = {};
  };

  struct Inlet {
    alignas(kCacheLine) std::array<std::byte, 65536> bytes;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control;
    iovec part;
  };

  void add_train(std::span<const Outgoing> datagrams);
  void send_messages();
  void warn_once(int error);

  Fd socket_;
  const EngineConfig& config_;
  int thread_;
  bool warned_ = false;
  bool trains_refused_ = false;
  bool may_have_more_ = false;

  std::vector<Train> trains_;
  std::vector<iovec> parts_;
  std::vector<mmsghdr> messages_;

  std::vector<Inlet> inlets_;
  std::vector<mmsghdr> arrivals_;
  std::vector<Bytes> received_;
};

}  // namespace landfall
