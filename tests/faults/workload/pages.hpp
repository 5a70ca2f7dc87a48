#pragma once

#include <cstddef>
#include <span>

namespace workload {

/// Ordinary memory on pages of its own, as malloc gives for a large array.
class Pages {
 public:
  explicit Pages(std::size_t bytes);
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages();

  std::span<std::byte> bytes() const { return bytes_; }
  /// Puts fresh pages of zeros at the same address, as free and the next malloc may.
  void replace();

 private:
  std::span<std::byte> bytes_;
};

/// Empties the whole pages within some shared memory, for all who map it, and returns them.
std::span<std::byte> punch_pages(std::span<std::byte> shared);
/// The size of the fresh pages that anybody has read or written, the kernel included.
std::size_t touched_bytes(std::span<std::byte> pages);

}  // namespace workload
