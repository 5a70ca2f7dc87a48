#include "transport/fabric/ring_writer.hpp"

namespace landfall {

void RingWriter::add(const Outgoing& datagram) {
  std::byte* place = waiting_.empty() ? reserve(datagram.size()) : nullptr;
  if (place == nullptr) {
    if (waiting_bytes_ >= most_waiting_) return;
    waiting_.push({std::make_unique_for_overwrite<std::byte[]>(datagram.size()), datagram.size()});
    waiting_bytes_ += datagram.size();
    place = waiting_.back().bytes.get();
  }
  const Header header = datagram.sealed_header();
  std::memcpy(place, &header, sizeof header);
  if (!datagram.payload.empty())
    std::memcpy(place + sizeof header, datagram.payload.data(), datagram.payload.size());
}

void RingWriter::refill() {
  while (!waiting_.empty() && !has_full_frame()) {
    std::byte* place = reserve(waiting_.front().size);
    if (place == nullptr) return;
    const Waiting oldest = waiting_.pop();
    waiting_bytes_ -= oldest.size;
    std::memcpy(place, oldest.bytes.get(), oldest.size);
  }
}

std::byte* RingWriter::reserve(std::size_t bytes) {
  const std::uint64_t oldest = frames_.empty() ? end_ : frames_.front().position;
  const std::uint64_t limit = std::min(returned(), oldest) + kRingCells;
  const auto fits_in = [&](const Frame& frame) {
    return frame.bytes + bytes <= layout_.room_at(frame.position, limit - frame.position);
  };
  if (frames_.empty() || frames_.back().label || !fits_in(frames_.back())) {
    const Frame empty{.position = end_, .bytes = sizeof(FrameHead)};
    if (!fits_in(empty)) return nullptr;
    frames_.push(empty);
  }
  Frame& frame = frames_.back();
  std::byte* start = mirror_ + layout_.offset_of(frame.position);
  frame.bytes += bytes;
  frame.cells = divide_up(frame.bytes, layout_.cell_bytes());
  end_ = frame.position + frame.cells;
  return start + frame.bytes - bytes;
}

void RingWriter::seal(std::uint32_t seal) {
  const Frame& frame = frames_[written_];
  const FrameHead head{frame.bytes, seal};
  std::memcpy(mirror_ + layout_.offset_of(frame.position), &head, sizeof head);
}

void RingWriter::rewind() {
  while (!frames_.empty() && frames_.front().position < returned()) frames_.pop();
  for (std::size_t i = 0; i < frames_.size(); ++i) frames_[i].is_sent = false;
  written_ = 0;
}

void RingWriter::on_sent(Label frame) {
  for (std::size_t i = written_; i-- > 0;) {
    if (frame.position_beyond(frames_[i].position) != 0) continue;
    frames_[i].is_sent = true;
    break;
  }
  forget_finished();
}

void RingWriter::forget_finished() {
  for (; !frames_.empty() && frames_.front().is_sent && frames_.front().position < returned();
       --written_)
    frames_.pop();
}

void RingWriter::on_arrived(Label label) {
  const bool is_alone = label.cells() == 0;
  const std::uint64_t quarters = is_alone ? label.total_beyond(alone_) : label.quarters();
  // A return that a later one has overtaken seems to give more than was ever written.
  if (returned() + quarters * kQuarterCells <= end_) (is_alone ? alone_ : in_frames_) += quarters;
  forget_finished();
}

}  // namespace landfall
