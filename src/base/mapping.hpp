#pragma once

#include <sys/mman.h>
#include <sys/resource.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/fd.hpp"

namespace landfall {

inline std::uint64_t soft_limit(int resource) {
  rlimit limit{};
  checked(getrlimit(resource, &limit), "read a resource limit");
  return limit.rlim_cur;
}

/// A file of zeroes that lives in memory, has no name, and takes no room until it is used.
inline Fd make_memory_file(const char* label, std::uint64_t bytes) {
  // Linux would answer with a signal that kills.
  if (bytes > soft_limit(RLIMIT_FSIZE)) {
    throw Error(Code::startup,
                "cannot create " + std::to_string(bytes) +
                    " bytes of shared memory, which counts as a file: raise ulimit -f");
  }
  Fd file(checked(memfd_create(label, MFD_CLOEXEC), "create shared memory"));
  checked(ftruncate(file.get(), static_cast<off_t>(bytes)), "size shared memory");
  return file;
}

/// Owns a shared mapping of a whole file.
class Mapping {
 public:
  static constexpr std::size_t kAlignment = 2 << 20;

  Mapping() = default;
  explicit Mapping(const Fd& file, int access = PROT_READ | PROT_WRITE) {
    const auto size =
        static_cast<std::size_t>(checked(lseek(file.get(), 0, SEEK_END), "size shared memory"));
    // Aligned, so that an offset's alignment is also its address's.
    reservation_ = map(nullptr, size + kAlignment, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    const std::size_t gap = -reinterpret_cast<std::uintptr_t>(reservation_.data()) % kAlignment;
    bytes_ = map(&reservation_[gap], size, access, MAP_SHARED | MAP_FIXED, file.get());
    madvise(bytes_.data(), size, MADV_DONTDUMP);  // A core dump would fill every hole.
  }
  Mapping(Mapping&& other) noexcept
      : reservation_(std::exchange(other.reservation_, {})), bytes_(other.bytes_) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(reservation_, other.reservation_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping() {
    if (!reservation_.empty()) munmap(reservation_.data(), reservation_.size());
  }

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  static std::span<std::byte> map(void* at, std::size_t size, int access, int flags, int file) {
    void* start = mmap(at, size, access, flags, file, 0);
    checked(start == MAP_FAILED ? -1 : 0, "map shared memory");
    return {static_cast<std::byte*>(start), size};
  }

  std::span<std::byte> reservation_;
  std::span<std::byte> bytes_;
};

}  // namespace landfall
