#pragma once

#include <cstddef>
#include <mutex>
#include <unordered_map>

#include "landfall/job.hpp"

namespace landfall::mpi {

/// What MPI_Alloc_mem has handed out: private memory, which collectives use without a copy.
class Memory {
 public:
  explicit Memory(Job& job) : job_(job) {}

  /// Null when the job cannot provide it.
  void* allocate(std::size_t bytes) {
    try {
      Allocation allocation = job_.allocate_private_bytes(bytes);
      void* address = allocation.bytes().data();
      const std::scoped_lock lock(mutex_);
      live_.emplace(address, std::move(allocation));
      return address;
    } catch (const std::exception&) {
      return nullptr;
    }
  }

  /// False when the address did not come from here.
  bool free(void* address) {
    const std::scoped_lock lock(mutex_);
    return live_.erase(address) > 0;
  }

 private:
  Job& job_;
  std::mutex mutex_;
  std::unordered_map<void*, Allocation> live_;
};

}  // namespace landfall::mpi
