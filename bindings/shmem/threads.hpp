// Keeps the program's other threads, such as MPI's, from losing a store while pages move.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "executable.hpp"

namespace landfall::shmem {

class OtherThreads {
 public:
  /// Those that run now.
  OtherThreads();

  /// False if one blocks SIGSEGV, since a store would then end the process.
  bool can_be_held() const;

  /// Runs `replace`, which maps writable pages over `pages`, and returns whether it could. Stores
  /// to them wait meanwhile.
  bool hold(const Segment& pages, const std::function<bool()>& replace) const;

 private:
  std::vector<std::filesystem::path> tasks_;
};

}  // namespace landfall::shmem
