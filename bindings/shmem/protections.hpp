#pragma once

#include <cstddef>

#include "executable.hpp"

namespace landfall::shmem {

/// What the program has changed with mprotect or madvise among its variables, as for the guard page
/// of a stack. Fork handlers use it, so it has no destructor and calls nothing that allocates.
class Protections {
 public:
  /// Finds none without /proc or memory.
  void note();
  /// For when the variables' pages have been replaced by writable ones.
  void restore() const;
  /// For before restore(), where the new pages keep what lies under a guard from madvise.
  void load_guarded_first_values() const;
  void forget();

 private:
  static constexpr int kInstalledGuard = -1;  ///< As an access.

  struct Protection {
    Segment pages;
    int access;
  };

  void add(const Protection& protection);

  Protection* all_ = nullptr;
  std::size_t count_ = 0;
  std::size_t mapped_bytes_ = 0;
};

}  // namespace landfall::shmem
