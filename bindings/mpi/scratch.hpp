#pragma once

#include <chrono>
#include <cstddef>
#include <mutex>
#include <vector>

#include "landfall/job.hpp"

namespace landfall::mpi {

/// Memory for packed blocks. It is the job's private memory, which a rank's neighbours read without
/// a further copy. The job would give large buffers back to the system, and each call would then
/// pay for fresh pages, so those in regular use are kept here.
class Scratch {
 public:
  class Buffer {
   public:
    Buffer() = default;
    Buffer(Scratch& owner, Allocation allocation, std::size_t size, bool is_kept)
        : owner_(&owner), allocation_(std::move(allocation)), size_(size), is_kept_(is_kept) {}
    Buffer& operator=(Buffer&& other) noexcept;
    ~Buffer();

    std::span<std::byte> bytes() const { return allocation_.bytes().first(size_); }

   private:
    Scratch* owner_ = nullptr;
    Allocation allocation_;
    std::size_t size_ = 0;
    bool is_kept_ = false;
  };

  explicit Scratch(Job& job) : job_(job) {}

  Buffer take(std::size_t size);
  /// Gives back what has long lain unused. Call it now and then.
  void tidy();
  /// Throws MPI_ERR_NO_MEM unless this rank has the addresses to map `bytes[member]` of each
  /// neighbour's buffers, which take `reach` bytes in all. A step that lacks them ends the job.
  void require_addresses(const Team& team, std::span<const std::uint64_t> bytes,
                         std::uint64_t reach);

 private:
  using Clock = std::chrono::steady_clock;

  struct Spare {
    Allocation allocation;  ///< Empty if only its size is remembered.
    std::size_t size;
    Clock::time_point since;
  };

  Job& job_;
  std::mutex mutex_;
  std::vector<Spare> spares_;          ///< Smallest first.
  std::uint64_t addresses_found_ = 0;  ///< Mappings stay, so no later call needs these again.
};

}  // namespace landfall::mpi
