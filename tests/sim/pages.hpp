#pragma once

#include <sys/mman.h>

#include <span>

#include "base/fd.hpp"

namespace landfall::sim {

/// Zeroes that take no room until they are touched.
class Pages {
 public:
  explicit Pages(std::size_t bytes, int sharing = MAP_PRIVATE) {
    void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                       sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    checked(start == MAP_FAILED ? -1 : 0, "map memory");
    madvise(start, bytes, MADV_NOHUGEPAGE);
    bytes_ = {static_cast<std::byte*>(start), bytes};
  }
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages() { munmap(bytes_.data(), bytes_.size()); }

  std::span<std::byte> bytes() const { return bytes_; }
  template <class T>
  T* as() const {
    return reinterpret_cast<T*>(bytes_.data());
  }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace landfall::sim
