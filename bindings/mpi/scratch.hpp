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
    Buffer(Scratch& owner, Allocation allocation, std::size_t size)
        : owner_(&owner), allocation_(std::move(allocation)), size_(size) {}
    Buffer& operator=(Buffer&& other) noexcept;
    ~Buffer();

    std::span<std::byte> bytes() const { return allocation_.bytes().first(size_); }

   private:
    Scratch* owner_ = nullptr;
    Allocation allocation_;
    std::size_t size_ = 0;
  };

  explicit Scratch(Job& job) : job_(job) {}

  Buffer take(std::size_t size);

 private:
  using Clock = std::chrono::steady_clock;

  struct Spare {
    Allocation allocation;
    Clock::time_point since;
  };

  Job& job_;
  std::mutex mutex_;
  std::vector<Spare> spares_;  ///< Smallest first.
};

}  // namespace landfall::mpi
