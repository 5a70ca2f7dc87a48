#include "checkpoint/area.hpp"

namespace landfall {

void Area::resize(std::uint64_t bytes) {
  if (bytes > capacity_) {
    free();
    offset_ = memory_->allocate_private(bytes);
    capacity_ = bytes;
  }
  size_ = bytes;
}

void Area::free() {
  if (capacity_ != 0) memory_->release(offset_);
  size_ = capacity_ = 0;
}

std::span<std::byte> Area::bytes() const {
  if (size_ == 0) return {};
  return {memory_->at({offset_, capacity_}), size_};
}

const Fd& Area::file() const { return memory_->file(); }

std::uint64_t Area::offset_in_file() const { return kMemoryStart + offset_; }

}  // namespace landfall
