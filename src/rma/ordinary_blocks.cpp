#include "rma/ordinary_blocks.hpp"

namespace landfall {

OrdinaryBlocks::OrdinaryBlocks(const Node& node) {
  for (const LocalRank& rank : node.ranks) ranks_.emplace_back(node, rank);
}

void OrdinaryBlocks::write(int local, std::uint64_t address, Bytes bytes) {
  room_.resize(kRoom);
  const std::span kept = std::span(room_).subspan(pending_bytes_, bytes.size());
  std::memcpy(kept.data(), bytes.data(), bytes.size());
  pending_bytes_ += bytes.size();
  Rank& rank = ranks_[local];
  if (rank.writes.empty()) written_.push_back(&rank);
  rank.writes.push_back({address, kept});
}

void OrdinaryBlocks::flush() {
  for (Rank* rank : written_) rank->flush();
  written_.clear();
  pending_bytes_ = 0;
}

bool OrdinaryBlocks::Rank::read(std::span<const Bytes> parts, std::byte* into) {
  reads_.clear();
  for (const Bytes part : parts) {
    reads_.push_back({extent_of(part).offset, {into, part.size()}});
    into += part.size();
  }
  if (!has_failed_) check("read", memory().read(reads_));
  return !has_failed_;
}

void OrdinaryBlocks::Rank::flush() {
  if (!has_failed_) check("write to", memory().write(writes));
  writes.clear();
}

GatedMemory& OrdinaryBlocks::Rank::memory() {
  if (!memory_) memory_.emplace(*rank_.ordinary_memory, rank_.queues->gate);
  return *memory_;
}

void OrdinaryBlocks::Rank::check(const char* /*deed*/, const GatedMemory::Outcome& fault) {
  has_failed_ = fault.has_value();
}

}  // namespace landfall
