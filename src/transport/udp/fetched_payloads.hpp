#pragma once

#include <memory>
#include <optional>

#include "transport/udp/piece.hpp"

namespace landfall {

struct alignas(kCacheLine) TrainRoom {
  std::array<std::byte, 64 << 10> bytes;
};
static_assert(sizeof(TrainRoom) >= kTrainBytes);

/// The payloads that one pass has had from BlockReaders. Each pass uses the same room again, so
/// that it stays in the core's cache.
class FetchedPayloads {
 public:
  /// Until clear(), it uses these before any of its own.
  void borrow(std::span<TrainRoom> rooms) {
    if (used_ == 0) borrowed_ = rooms;
  }
  /// `pieces` have one reader, and are no more than a train. Empty if the reader fails.
  std::optional<Bytes> add(std::span<const Piece> pieces) {
    std::size_t size = 0;
    parts_.clear();
    for (const Piece& piece : pieces) size += parts_.emplace_back(piece.data).size();
    if (used_ % kRoomBytes + size > kRoomBytes) used_ = round_up(used_, kRoomBytes);
    std::byte* room = &room_at(used_ / kRoomBytes).bytes[used_ % kRoomBytes];
    if (!pieces.front().reader->read(parts_, room)) return std::nullopt;
    used_ += size;
    return Bytes(room, size);
  }
  void clear() {
    used_ = 0;
    borrowed_ = {};
  }

 private:
  static constexpr std::size_t kRoomBytes = sizeof(TrainRoom);

  TrainRoom& room_at(std::size_t index) {
    if (index < borrowed_.size()) return borrowed_[index];
    index -= borrowed_.size();
    if (index == own_.size()) own_.push_back(std::make_unique_for_overwrite<TrainRoom>());
    return *own_[index];
  }

  std::span<TrainRoom> borrowed_;
  std::vector<std::unique_ptr<TrainRoom>> own_;
  std::size_t used_ = 0;
  std::vector<Bytes> parts_;
};

}  // namespace landfall
