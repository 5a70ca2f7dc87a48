#include "rma/ordinary_blocks.hpp"

#include "rma/ordinary_memory.hpp"

namespace landfall {

OrdinaryBlocks::OrdinaryBlocks(const Node& node) {
  for (int local = 0; local < std::ssize(node.ranks); ++local) ranks_.emplace_back(node, local);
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
    rank->has_failed = rank->has_failed || !write_ordinary(rank->node, rank->local, rank->writes);
    rank->writes.clear();
  }
  written_.clear();
  borrowed_ = {};
}

bool OrdinaryBlocks::Rank::read(std::span<const Bytes> parts, std::byte* into) {
  reads.clear();
  for (const Bytes part : parts) {
    reads.push_back({extent_of(part).offset, {into, part.size()}});
    into += part.size();
  }
  has_failed = has_failed || !read_ordinary(node, local, reads);
  return !has_failed;
}

}  // namespace landfall
