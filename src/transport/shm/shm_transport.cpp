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
    const std::uint64_t at = access->started;
    queue_.advance(bytes);
    carry_out(*access, access->offset + at, access->local.subspan(at, bytes));
    cost += bytes + kCostPerAccess;
  }
  return cost != 0;
}

void ShmTransport::carry_out(OpenAccess& access, std::uint64_t offset, std::span<std::byte> part) {
  if (is_errand(offset)) return ask(access, offset, part);
  if (access.opcode == Opcode::write) {
    heaps_.write(access.target, offset, part, access.is_bulk);
  } else if (access.opcode == Opcode::read) {
    word_safe_copy(part.data(), heaps_.view(access.target, offset, part.size()));
  } else {
    word_safe_copy(part.data(), bytes_of(heaps_.atomic(access.target, offset, access.operands)));
  }
  finish(access, part.size());
}

void ShmTransport::ask(const Access& access, std::uint64_t offset, std::span<std::byte> part) {
  const bool writes = access.opcode == Opcode::write;
  const std::uint64_t bytes = access.opcode == Opcode::atomic ? access.operands.bytes : part.size();
  heaps_.ask(access.target, {access.opcode, offset, bytes, access.operands},
             writes ? part : Bytes(), [this, id = access.id, part, writes](Bytes answer) {
               if (!writes) word_safe_copy(part.data(), answer.first(part.size()));
               finish(table_[id], part.size());
             });
}

void ShmTransport::finish(OpenAccess& access, std::uint64_t bytes) {
  if (table_.finish(access, bytes)) queue_.on_answered(access);
}

}  // namespace landfall
