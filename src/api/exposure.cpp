// One-sided calls on ordinary memory, for the bindings.

#include <fmt/format.h>

#include "landfall/job.hpp"
#include "runtime/session.hpp"

namespace landfall {

/// Makes writable ranges symmetric until the job ends. Call it once, before a collective that
/// precedes their use. A target's ranges must lie as the caller's do, but for whole pages.
void Job::expose(std::span<const std::span<std::byte>> ranges) {
  std::vector<Extent> addresses;
  for (const Bytes range : ranges) addresses.push_back(extent_of(range));
  if (addresses.size() > ExposedMemory::kMostRanges) {
    throw Error(Code::invalid_argument,
                fmt::format("cannot expose {} separate ranges of memory, only {}", addresses.size(),
                            ExposedMemory::kMostRanges));
  }
  session_->expose(addresses);
}

}  // namespace landfall
