#include "transport/udp/page_pipe.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

namespace landfall {
namespace {

/// A packet has 17 pieces of memory at least. The part that is copied takes two.
constexpr std::size_t kMostPages = 15;

}  // namespace

std::size_t PagePipe::fitting_parts(std::span<const iovec> parts) {
  const auto page_bits = std::countr_zero(static_cast<unsigned>(getpagesize()));
  std::size_t count = 0;
  std::size_t pages = 0;
  for (auto part = parts.rbegin(); part != parts.rend(); ++part, ++count) {
    const auto start = reinterpret_cast<std::uintptr_t>(part->iov_base);
    pages += ((start + part->iov_len - 1) >> page_bits) - (start >> page_bits) + 1;
    if (pages > kMostPages) break;
  }
  return count;
}

const Header& PagePipe::keep(const Header& header) {
  if (!headers_)
    headers_ = std::make_unique_for_overwrite<std::byte[]>(kKeptHeaders * sizeof header);
  return *new (&headers_[kept_++ % kKeptHeaders * sizeof header]) Header(header);
}

bool PagePipe::send(int socket, const msghdr& message, std::span<const iovec> rest) {
  if ((in_ || open()) && hand_over(socket, message, rest)) return true;
  // Pages that are left in the pipe would leave with the next train.
  in_ = Fd();
  out_ = Fd();
  return false;
}

bool PagePipe::open() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  out_ = Fd(ends[0]);
  in_ = Fd(ends[1]);
  return true;
}

bool PagePipe::hand_over(int socket, const msghdr& message, std::span<const iovec> rest) {
  ssize_t bytes = 0;
  for (const iovec& part : rest) bytes += static_cast<ssize_t>(part.iov_len);
  if (vmsplice(in_.get(), rest.data(), rest.size(), SPLICE_F_NONBLOCK) != bytes ||
      sendmsg(socket, &message, MSG_MORE | MSG_DONTWAIT) < 0)
    return false;
  if (splice(out_.get(), nullptr, socket, nullptr, bytes, SPLICE_F_NONBLOCK) == bytes) return true;
  // Ends the packet if it is still open, or the next send would join it, whatever its address.
  ::send(socket, "", 0, MSG_DONTWAIT);
  return false;
}

}  // namespace landfall
