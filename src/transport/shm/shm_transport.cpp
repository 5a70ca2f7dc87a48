#include "transport/shm/shm_transport.hpp"

#include "base/copy.hpp"

namespace landfall {
namespace {

/// An access of a few bytes takes about as long as a copy of this many.
constexpr std::uint64_t kCostPerAccess = 768;

}  // namespace

bool ShmTransport::progress(std::uint64_t most) {
  std::uint64_t cost = 0;
  while (cost < most) {
    OpenAccess* access = queue_.front();
    if (access == nullptr) break;
    const std::uint64_t bytes = std::min(access->unstarted(), most);
    carry_out(*access, access->local.subspan(access->started, bytes));
    queue_.advance(bytes);
    if (table_.finish(*access, bytes) && access->opcode == Opcode::read) queue_.on_read(*access);
    cost += bytes + kCostPerAccess;
  }
  return cost != 0;
}

void ShmTransport::carry_out(const OpenAccess& access, std::span<std::byte> part) {
  const std::uint64_t offset = access.offset + access.started;
  if (access.opcode == Opcode::write) {
    heaps_.write(access.target, offset, part, access.is_bulk);
  } else if (access.opcode == Opcode::read) {
    heaps_.read(access.target, offset, part);
  } else {
    word_safe_copy(part.data(), bytes_of(heaps_.atomic(access.target, offset, access.operands)));
  }
}

}  // namespace landfall
