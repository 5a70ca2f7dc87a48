#pragma once

#include <mutex>
#include <vector>

#include "base/fd.hpp"
#include "base/long_work.hpp"
#include "shm/memory_layout.hpp"

namespace landfall {

/// Gives a part of a memory file its pages now, so that a shortage is an error and not a kill.
void reserve_pages(const Fd& file, const Extent& extent, Code code,
                   const LongWork::Check& check = {});
void drop_pages(const Fd& file, const Extent& extent);

/// Decides which parts of a private area have pages: all that are in use, and of the rest those
/// that are likely to be used again soon. Offsets count from the area's start.
class Backing {
 public:
  static constexpr std::uint64_t kSlice = kLargestPage;
  /// Of what the program frees. glibc's malloc returns every block that is larger, too.
  static constexpr std::uint64_t kMostKept = 32 << 20;

  enum class User : std::uint8_t { program, library };

  /// `start`, a multiple of kSlice, is where the area lies in the file.
  Backing(const Fd& file, std::uint64_t start) : file_(file), start_(start) {}

  /// Makes no system call if the pages were kept. Gibibytes take seconds, so it gives up the
  /// caller's `lock` for the slices that nobody else can use. Call release() even if it throws.
  void use(const Extent& extent, std::unique_lock<std::mutex>& lock,
           const LongWork::Check& check = {});
  /// The library's scratch space keeps its pages, since the next step needs as much.
  void release(const Extent& extent, User user);
  /// Gives back what has not been used since the last sweep.
  void sweep();

 private:
  struct Slice {
    std::uint16_t users = 0;
    bool has_pages = false;
    bool is_kept = false;  ///< Counts against kMostKept.
    bool is_recent = false;
  };

  std::span<Slice> slices_of(const Extent& extent);
  /// Calls `act` with each run of slices for which `picks` holds, and its place in the file.
  template <class Picks, class Act>
  void for_runs(std::span<Slice> slices, Picks picks, Act act);
  template <class Reserve>
  void fill(const Extent& extent, Reserve reserve);
  template <class Picks>
  void give_back(std::span<Slice> slices, Picks picks);
  void stop_keeping(Slice& slice) { kept_ -= std::exchange(slice.is_kept, false) ? kSlice : 0; }

  const Fd& file_;
  std::uint64_t start_;
  std::uint64_t kept_ = 0;
  std::vector<Slice> slices_;
};

}  // namespace landfall
