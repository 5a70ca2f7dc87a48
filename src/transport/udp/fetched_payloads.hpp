#pragma once

#include <memory>
#include <optional>

#include "transport/udp/piece.hpp"

namespace landfall {

/// The payloads that one pass has had from BlockReaders. Each pass uses the same room again, so
/// that it stays in the core's cache.
class FetchedPayloads {
 public:
  /// `pieces` have one reader, and are no more than a train. Empty if the reader fails.
  std::optional<Bytes> add(std::span<const Piece> pieces) {
    std::size_t size = 0;
    parts_.clear();
    for (const Piece& piece : pieces) size += parts_.emplace_back(piece.data).size();
    if (used_ % kChunkBytes + size > kChunkBytes) used_ = round_up(used_, kChunkBytes);
    if (used_ / kChunkBytes == chunks_.size())
      chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
    std::byte* room = &chunks_[used_ / kChunkBytes]->bytes[used_ % kChunkBytes];
    if (!pieces.front().reader->read(parts_, room)) return std::nullopt;
    used_ += size;
    return Bytes(room, size);
  }
  void clear() { used_ = 0; }

 private:
  static constexpr std::size_t kChunkBytes = 64 << 10;
  static_assert(kChunkBytes >= kTrainBytes);

  struct alignas(kCacheLine) Chunk {
    std::array<std::byte, kChunkBytes> bytes;
  };

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::size_t used_ = 0;
  std::vector<Bytes> parts_;
};

}  // namespace landfall
