#pragma once

#include <string>

namespace landfall {

/// One line of `landfall doctor`.
struct Checkup {
  std::string topic;
  std::string state;
  std::string fix{};  ///< Empty if nothing falls short.
  bool fatal = false;
};

}  // namespace landfall
