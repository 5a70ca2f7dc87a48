#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

namespace landfall {

/// Tells whether the program's threads can still do anything, from what Linux shows in /proc.
class ProgramThreads {
 public:
  /// Call before the library starts its own threads,
  ProgramThreads();
  /// and this after.
  void exclude_library_threads() const;

  /// Empty if a thread outside `waiting` runs, or may wake by itself. Otherwise a text that stays
  /// the same for as long as none of them runs.
  std::optional<std::string> parked(const std::set<pid_t>& waiting) const;

 private:
  std::set<pid_t> before_joining_;
};

}  // namespace landfall
