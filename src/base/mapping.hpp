#pragma once

#include <sys/mman.h>
#include <sys/resource.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/extent.hpp"
#include "base/fd.hpp"

namespace landfall {

std::uint64_t soft_limit(int resource);

/// What to add to a message about a lack of memory or threads, if `ulimit -v` may be the reason.
std::string address_limit_hint();

/// A file of zeroes that lives in memory, has no name, and takes no room until it is used.
Fd make_memory_file(const char* label, std::uint64_t bytes);

std::uint64_t size_of_file(const Fd& file);

/// Owns a shared mapping. A core dump leaves it out, since it would fill every hole.
class Mapping {
 public:
  static constexpr int kWritable = PROT_READ | PROT_WRITE;

  Mapping() = default;
  explicit Mapping(const Fd& file) : Mapping(file, {0, size_of_file(file)}) {}
  /// `part` starts on a page. `alignment` is that of the address, if a page is not enough.
  Mapping(const Fd& file, const Extent& part, int access = kWritable, std::size_t alignment = 0);
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  std::span<std::byte> bytes() const { return bytes_; }
  /// Lets core dumps have `part`, which starts on a page.
  void show_to_debuggers(const Extent& part) const;
  /// Tells the thread sanitizer that another process orders this one's accesses.
  void allow_races() const;

  /// Maps a later part of the same file, without its descriptor. `part` counts from this mapping's
  /// start, and begins on a page at or after its end. This mapping moves.
  Mapping map_further(const Extent& part);
  /// False, with nothing changed, unless the addresses from there on are free.
  bool move_to(std::byte* address);

 private:
  explicit Mapping(std::span<std::byte> bytes) : bytes_(bytes) {}

  std::span<std::byte> bytes_;
};

}  // namespace landfall
