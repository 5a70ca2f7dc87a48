#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace landfall {

/// The most data that may be on its way out of a node, ahead of a vote that leaves now.
class Outflow {
 public:
  /// What one step or socket adds to it.
  class Share {
   public:
    void set(Outflow& outflow, std::int64_t bytes) {
      if (bytes != bytes_) outflow.bytes_ += bytes - std::exchange(bytes_, bytes);
    }

   private:
    std::int64_t bytes_ = 0;
  };

  std::int64_t bytes() const { return bytes_.load(); }

 private:
  std::atomic<std::int64_t> bytes_;
};

}  // namespace landfall
