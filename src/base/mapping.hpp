#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/fd.hpp"

namespace landfall {

/// A file of zeroes that lives in memory, has no name, and takes no room until it is used.
inline Fd make_memory_file(const char* label, std::uint64_t bytes) {
  Fd file(checked(memfd_create(label, MFD_CLOEXEC), "create shared memory"));
  checked(ftruncate(file.get(), static_cast<off_t>(bytes)), "size shared memory");
  return file;
}

/// Owns a shared, writable mapping of a whole file.
class Mapping {
 public:
  Mapping() = default;
  explicit Mapping(const Fd& file) {
    const auto size =
        static_cast<std::size_t>(checked(lseek(file.get(), 0, SEEK_END), "size shared memory"));
    void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    checked(start == MAP_FAILED ? -1 : 0, "map shared memory");
    bytes_ = {static_cast<std::byte*>(start), size};
    madvise(start, size, MADV_DONTDUMP);  // A core dump would fill every hole.
  }
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping() {
    if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
  }

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace landfall
