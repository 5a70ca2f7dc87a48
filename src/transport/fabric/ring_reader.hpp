#pragma once

#include <bitset>

#include "transport/fabric/ring_layout.hpp"

namespace landfall {

/// The accounts of a ring that one peer writes to: which cells were read, and which returned.
class RingReader {
 public:
  /// Empty if the frame has been read before.
  std::optional<std::uint64_t> position_of(Label frame) const {
    const std::uint64_t ahead = frame.position_beyond(read_);
    const std::uint64_t position = read_ + ahead;
    if (ahead + frame.cells() > kRingCells || is_read_[position % kRingCells]) return std::nullopt;
    return position;
  }
  void on_read(Label frame, std::uint64_t position) {
    for (std::uint64_t i = 0; i < frame.cells(); ++i) is_read_[(position + i) % kRingCells] = true;
    // Cells beyond a gap stay with the reader, since the missing frame may be landing right now.
    for (; is_read_[read_ % kRingCells]; ++read_) is_read_[read_ % kRingCells] = false;
  }

  std::uint64_t owed_quarters() const { return read_ / kQuarterCells - in_frames_ - alone_; }
  /// With less than half of its ring to be returned, the writer has room for any datagram.
  bool must_return() const { return owed_quarters() >= 2 || repeats_return_; }
  /// The last return may be stuck in an abandoned connection.
  void repeat_return() { repeats_return_ = true; }
  /// What a return of all that is owed would say.
  std::uint64_t next_total() const { return alone_ + owed_quarters(); }
  /// The card has taken a return for the ring's writer, or a frame for the first time.
  void on_written(Label label) {
    if (label.cells() == 0) {
      alone_ = next_total();
      repeats_return_ = false;
    } else {
      in_frames_ += label.quarters();
    }
  }

 private:
  std::uint64_t read_ = 0;           ///< Up to the first gap.
  std::bitset<kRingCells> is_read_;  ///< Beyond it.
  // Quarters that were returned.
  std::uint64_t in_frames_ = 0;
  std::uint64_t alone_ = 0;
  bool repeats_return_ = false;
};

}  // namespace landfall
