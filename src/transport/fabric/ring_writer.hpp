#pragma once

#include <memory>
#include <optional>

#include "base/queue.hpp"
#include "transport/fabric/ring_layout.hpp"

namespace landfall {

/// Packs the datagrams for one peer into frames, in the mirror of the ring there. It reuses a cell
/// only once the card has sent it and the peer has returned it.
class RingWriter {
 public:
  struct Frame {
    std::uint64_t position = 0;
    std::uint64_t cells = 0;
    std::uint32_t bytes = 0;
    bool is_sent = false;
    std::optional<Label> label{};  ///< From when the card first takes it. It then grows no more.
  };

  /// Up to `most_waiting` bytes wait for room in the ring.
  RingWriter(const RingLayout& layout, std::byte* mirror, std::uint64_t most_waiting)
      : layout_(layout), mirror_(mirror), most_waiting_(most_waiting) {}

  /// Copies the datagram. If too many wait, it is lost, and the protocol sends it again.
  void add(const Outgoing& datagram);
  /// Moves waiting datagrams into the ring, until a frame is full or the ring is.
  void refill();
  /// Whether a frame that the card has yet to take can grow no further.
  bool has_full_frame() const { return frames_.size() > written_ + 1; }

  /// The oldest frame that the card has yet to take, or null.
  const Frame* next() const { return written_ < frames_.size() ? &frames_[written_] : nullptr; }
  /// Puts a seal on that, or with 0 takes it off.
  void seal(std::uint32_t seal);
  /// The card has taken it.
  void on_written(Label label) { frames_[written_++].label = label; }
  /// Offers all frames again that the peer has not returned, for a new connection.
  void rewind();
  void on_sent(Label frame);
  /// Takes the quarters that a write of the peer returns. A frame must be shown only once.
  void on_arrived(Label label);
  /// The total that a return stands for, unless it is old.
  std::uint64_t total_in(Label label) const { return alone_ + label.total_beyond(alone_); }

 private:
  struct Waiting {
    std::unique_ptr<std::byte[]> bytes;
    std::size_t size = 0;
  };

  /// Room for a datagram in the newest frame or in a new one, or null.
  std::byte* reserve(std::size_t bytes);
  void forget_finished();
  std::uint64_t returned() const { return (in_frames_ + alone_) * kQuarterCells; }

  const RingLayout& layout_;
  std::byte* mirror_;
  std::uint64_t most_waiting_;

  Queue<Frame> frames_;      ///< From the oldest that is yet to be sent or returned.
  std::size_t written_ = 0;  ///< How many of them it has taken.
  std::uint64_t end_ = 0;    ///< Of the newest frame.
  // Quarters that were returned.
  std::uint64_t in_frames_ = 0;
  std::uint64_t alone_ = 0;

  Queue<Waiting> waiting_;
  std::uint64_t waiting_bytes_ = 0;
};

}  // namespace landfall
