#pragma once

#include <liburing.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <memory>
#include <vector>

#include "shm/segment.hpp"
#include "transport/egress.hpp"

namespace landfall {

/// One thread's socket. It hands the kernel runs of equal datagrams as trains, and takes them so.
class UdpSocket {
 public:
  UdpSocket(Fd socket, const EngineConfig& config, int thread);
  UdpSocket(const UdpSocket&) = delete;
  UdpSocket& operator=(const UdpSocket&) = delete;
  ~UdpSocket();

  /// For the one thread that will send and receive.
  void open_ring();
  /// Returns a descriptor to poll beside fd().
  int prepare_to_sleep();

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

  static constexpr unsigned kInlets = 8;

  /// The kernel writes an io_uring_recvmsg_out, the control data and then the train.
  struct Inlet {
    alignas(kCacheLine) std::array<std::byte, kCacheLine + 65536> bytes;
  };

  struct alignas(4096) InletRing {
    std::array<io_uring_buf, kInlets> entries;
  };

  io_uring_buf_ring* inlet_ring() {
    return reinterpret_cast<io_uring_buf_ring*>(inlet_ring_.get());
  }
  io_uring_sqe* next_request();
  void offer_inlets();
  void take_train(const io_uring_cqe& completion);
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
  std::unique_ptr<InletRing> inlet_ring_ = std::make_unique<InletRing>();
  std::vector<std::uint16_t> taken_inlets_;
  io_uring ring_ = {};
  msghdr arrival_ = {};
  bool listening_ = false;
  std::vector<Bytes> received_;
};

}  // namespace landfall
