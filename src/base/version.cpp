#include "base/version.hpp"

#include <fmt/format.h>

namespace landfall {

std::string_view own_version() { return LANDFALL_VERSION; }

std::string describe_other_version(std::string_view other, std::string_view version,
                                   std::string_view self) {
  return fmt::format(
      "{} has version {} of Landfall, but {} has {}. All parts of a job need the same version",
      other, version.empty() ? "0.4.0 or earlier" : version, self, own_version());
}

}  // namespace landfall
