#pragma once

#include <sys/socket.h>

#include <memory>
#include <vector>

#include "base/bytes.hpp"
#include "base/fd.hpp"

namespace landfall {

/// Sends a train **by reference**: the kernel holds on to the pages of its payloads, and does not
/// copy them. A packet has room for few pages, so the train's start is still copied. See
/// journal/by-reference.md.
///
/// Linux does not say when it lets go. So a datagram that outlasts its step may carry newer bytes.
/// It then fails its checksum, like any that the network has damaged.
class PagePipe {
 public:
  enum class Outcome : std::uint8_t { sent, declined, failed };

  /// False if a seccomp filter may kill the caller for sending so. It forks to find that out.
  static bool is_safe();

  /// Only what lies in `buffers` stays unchanged until it has arrived. They count until the next
  /// call.
  void refer_to(std::span<const Bytes> buffers) { buffers_ = buffers; }
  bool has_buffers() const { return !buffers_.empty(); }

  /// Unless it has `sent` the message, nothing has left, and the socket is as it was.
  Outcome send(int socket, const msghdr& message, int flags);

 private:
  static constexpr std::size_t kKeptBytes = 256 << 10;
  struct Unmap {
    void operator()(std::byte* pages) const;
  };

  bool lasts(const iovec& part) const;
  std::size_t parts_to_refer_to(std::span<const iovec> parts) const;
  bool prepare();
  iovec keep(const iovec& part);
  bool hand_over(int socket);

  std::span<const Bytes> buffers_;
  Fd in_;
  Fd out_;
  std::vector<iovec> parts_;
  /// Copies of headers. Full pages are replaced and never rewritten, since a peer may be paused.
  std::unique_ptr<std::byte, Unmap> kept_;
  std::size_t kept_bytes_ = 0;
  int trains_to_decline_ = 0;
};

}  // namespace landfall
