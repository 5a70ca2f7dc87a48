#include "rma/ordinary_blocks.hpp"

#include "rma/ordinary_memory.hpp"

namespace landfall {

OrdinaryBlocks::OrdinaryBlocks(const Node& node, int lane) {
  for (int local = 0; local < std::ssize(node.ranks); ++local)
    ranks_.emplace_back(node, local, node.status.threads[lane]);
}

void OrdinaryBlocks::write(int local, std::uint64_t address, Bytes bytes) {
  Rank& rank = ranks_[local];
  if (rank.writes.empty()) written_.push_back(&rank);
  rank.writes.push_back({address, {const_cast<std::byte*>(bytes.data()), bytes.size()}});
  // Eager data and joined fragments lie in buffers that the transport frees at once.
  if (!overlap(extent_of(bytes), extent_of(borrowed_))) flush();
}

void OrdinaryBlocks::flush() {
  for (Rank* rank : written_) {
    rank->copy(Use::write, rank->writes);
    rank->writes.clear();
  }
  written_.clear();
  borrowed_ = {};
}

bool OrdinaryBlocks::Rank::read(std::span<const Bytes> parts, std::byte* into) {
  line_up(parts, into, reads);
  copy(Use::read, reads);
  return !has_failed;
}

void OrdinaryBlocks::Rank::copy(Use use, ProcessMemory::Stretches stretches) {
  const auto copying = status.copying();
  const auto fault = has_failed ? std::nullopt : lent.copy(local, use, stretches);
  if (!fault) return;
  has_failed = true;
  blame_memory(node, local, use == Use::read ? kEngineCannotRead : kEngineCannotWrite, *fault);
}

}  // namespace landfall
