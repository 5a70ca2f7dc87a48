#pragma once

#include <sys/socket.h>

#include <memory>

#include "base/fd.hpp"
#include "transport/udp/wire.hpp"

namespace landfall {

/// Sends the end of a train **by reference**: the kernel holds on to its pages, and copies nothing.
///
/// Linux does not say when it has let go of them, so a payload or a header may have been rewritten
/// by the time that it is read. The datagram then fails its checksum, and counts as lost. It cannot
/// land in a later step, since the checksum covers its number and region too.
class PagePipe {
 public:
  /// How many of a train's last `parts` can go by reference. Linux limits a packet's pages.
  static std::size_t fitting_parts(std::span<const iovec> parts);

  /// A copy that stays unchanged for the next thousands of calls.
  const Header& keep(const Header& header);
  /// Copies the parts of `message`, and adds the `rest`. If it returns false, at most some whole
  /// datagrams and a broken one have left, and the socket is ready for other sends.
  bool send(int socket, const msghdr& message, std::span<const iovec> rest);

 private:
  /// With datagrams of 8 KiB, twice the largest congestion window.
  static constexpr std::size_t kKeptHeaders = 8192;

  bool open();
  bool hand_over(int socket, const msghdr& message, std::span<const iovec> rest);

  Fd in_;
  Fd out_;
  std::unique_ptr<std::byte[]> headers_;
  std::size_t kept_ = 0;
};

}  // namespace landfall
