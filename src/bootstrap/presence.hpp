#pragma once

#include <cstdint>
#include <string_view>

#include "base/fd.hpp"

namespace landfall {

/// Shows the other processes of a group, while it lives, that this one is there. They must share a
/// network namespace. It is a socket's name, so nothing is left behind by a crash.
class Presence {
 public:
  Presence(std::string_view group, int index, int count);

  /// Whether each of the group has been seen by now.
  bool have_all_come();

 private:
  std::uint64_t group_;
  int count_;
  int seen_ = 0;
  Fd socket_;
};

}  // namespace landfall
