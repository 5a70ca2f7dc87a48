#include "transport/udp/page_pipe.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/extent.hpp"
#include "base/seccomp.hpp"

namespace landfall {
namespace {

/// The pieces of memory that a packet can have on every kernel.
constexpr std::size_t kMostPieces = 17;
/// What is copied fills pieces of this size, and may begin in the middle of one.
constexpr std::size_t kCopiedPieceBytes = 32 << 10;
/// A header fits, and crosses no page.
constexpr std::size_t kSlotBytes = 128;
/// Less does not pay for two more system calls.
constexpr std::size_t kLeastReferred = 24 << 10;
/// A kernel that has refused one train mostly refuses the next too.
constexpr int kTrainsAfterRefusal = 256;

Extent extent_of(const iovec& part) {
  return {reinterpret_cast<std::uintptr_t>(part.iov_base), part.iov_len};
}

std::size_t pages_of(const iovec& part) {
  static const int page_bits = std::countr_zero(static_cast<unsigned>(getpagesize()));
  const auto [start, bytes] = extent_of(part);
  return ((start + bytes - 1) >> page_bits) - (start >> page_bits) + 1;
}

std::size_t bytes_in(std::span<const iovec> parts) {
  std::size_t bytes = 0;
  for (const iovec& part : parts) bytes += part.iov_len;
  return bytes;
}

}  // namespace

void PagePipe::Unmap::operator()(std::byte* pages) const { munmap(pages, kKeptBytes); }

bool PagePipe::is_safe() {
  return survives([] {
    vmsplice(-1, nullptr, 0, 0);
    splice(-1, nullptr, -1, nullptr, 0, 0);
  });
}

PagePipe::Outcome PagePipe::send(int socket, const msghdr& message, int flags) {
  if (!has_buffers()) return Outcome::declined;
  const std::span<const iovec> all(message.msg_iov, message.msg_iovlen);
  const std::span rest = all.last(parts_to_refer_to(all));
  if (bytes_in(rest) < kLeastReferred) return Outcome::declined;
  if (trains_to_decline_ > 0 && --trains_to_decline_ > 0) return Outcome::declined;
  if (!prepare()) return Outcome::declined;
  parts_.clear();
  for (const iovec& part : rest) parts_.push_back(part.iov_len <= kSlotBytes ? keep(part) : part);

  msghdr start = message;
  start.msg_iovlen -= rest.size();
  if (sendmsg(socket, &start, flags | MSG_MORE) < 0) return Outcome::failed;
  if (hand_over(socket)) return Outcome::sent;

  trains_to_decline_ = kTrainsAfterRefusal;
  // Pages that are left in the pipe would leave with the next train.
  in_ = Fd();
  out_ = Fd();
  // If the packet is still open, this ends it. If not, this fails for lack of an address.
  const msghdr end{nullptr, 0, parts_.data(), parts_.size(), nullptr, 0, 0};
  return sendmsg(socket, &end, flags) < 0 ? Outcome::failed : Outcome::sent;
}

bool PagePipe::lasts(const iovec& part) const {
  return std::ranges::any_of(buffers_, [&](Bytes buffer) {
    return fits(extent_of(part).offset - landfall::extent_of(buffer).offset, part.iov_len,
                buffer.size());
  });
}

/// From the end. The first part is always copied, since it opens the packet.
std::size_t PagePipe::parts_to_refer_to(std::span<const iovec> parts) const {
  std::size_t copied = bytes_in(parts);
  std::size_t pieces = 0;
  std::size_t count = 0;
  for (; count + 1 < parts.size(); ++count) {
    const iovec& part = parts[parts.size() - 1 - count];
    const bool is_kept = part.iov_len <= kSlotBytes;
    pieces += is_kept ? 1 : pages_of(part);
    copied -= part.iov_len;
    if (pieces + divide_up(copied, kCopiedPieceBytes) + 1 > kMostPieces) break;
    if (!is_kept && !lasts(part)) break;
  }
  return count;
}

bool PagePipe::prepare() {
  if (std::array<int, 2> ends{}; !in_ && pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0) {
    out_ = Fd(ends[0]);
    in_ = Fd(ends[1]);
  }
  if (!kept_ || kept_bytes_ + kMostPieces * kSlotBytes > kKeptBytes) {
    void* pages = mmap(nullptr, kKeptBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    kept_.reset(pages == MAP_FAILED ? nullptr : static_cast<std::byte*>(pages));
    kept_bytes_ = 0;
  }
  return in_ && kept_;
}

iovec PagePipe::keep(const iovec& part) {
  std::byte* slot = kept_.get() + std::exchange(kept_bytes_, kept_bytes_ + kSlotBytes);
  return {std::memcpy(slot, part.iov_base, part.iov_len), part.iov_len};
}

bool PagePipe::hand_over(int socket) {
  const std::size_t bytes = bytes_in(parts_);
  return std::cmp_equal(vmsplice(in_.get(), parts_.data(), parts_.size(), SPLICE_F_NONBLOCK),
                        bytes) &&
         std::cmp_equal(splice(out_.get(), nullptr, socket, nullptr, bytes, SPLICE_F_NONBLOCK),
                        bytes);
}

}  // namespace landfall
