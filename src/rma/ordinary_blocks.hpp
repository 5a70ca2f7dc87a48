#pragma once

#include <deque>

#include "shm/gated_memory.hpp"
#include "shm/node.hpp"
#include "transport/transport.hpp"

namespace landfall {

/// A lane's way to the blocks that lie in its ranks' ordinary memory. Each copy is a system call,
/// so it collects the writes of a pass, and makes one call for each rank.
class OrdinaryBlocks {
 public:
  explicit OrdinaryBlocks(const Node& node);

  BlockReader& reader_of(int local) { return ranks_[local]; }

  std::size_t pending_bytes() const { return pending_bytes_; }
  bool has_room(std::size_t bytes) const { return pending_bytes_ + bytes <= kRoom; }
  /// Keeps the bytes until flush(). There must be room.
  void write(int local, std::uint64_t address, Bytes bytes);
  /// Afterwards all writes have landed, but for those to a rank that has_failed().
  void flush();
  /// Whether a copy has failed. The job then ends with that rank's error.
  bool has_failed(int local) const { return ranks_[local].has_failed(); }

 private:
  /// Enough for a few blocks of each rank, and well within a core's own cache.
  const std::size_t kRoom = (getenv("XROOM") ? atoi(getenv("XROOM")) : 512) << 10;

  class Rank final : public BlockReader {
   public:
    Rank(const Node& node, const LocalRank& rank) : node_(node), rank_(rank) {}

    bool read(std::span<const Bytes> parts, std::byte* into) override;
    void flush();
    bool has_failed() const { return has_failed_; }

    std::vector<GatedMemory::Stretch> writes;

   private:
    GatedMemory& memory();
    void check(const char* deed, const GatedMemory::Outcome& fault);

    const Node& node_;
    const LocalRank& rank_;
    std::optional<GatedMemory> memory_;
    std::vector<GatedMemory::Stretch> reads_;
    bool has_failed_ = false;
  };

  std::deque<Rank> ranks_;
  std::vector<Rank*> written_;
  std::vector<std::byte> room_;  ///< Empty in a job that never needs it.
  std::size_t pending_bytes_ = 0;
};

}  // namespace landfall
