// One-sided calls on ordinary memory, for the bindings.

#include <fmt/format.h>

#include <thread>

#include "landfall/job.hpp"
#include "runtime/session.hpp"

namespace landfall {
namespace {

template <class Word>
Word load_whole(Session& session, const void* word) {
  for (;; std::this_thread::yield()) {
    if (const auto value = session.queues().exposed.load(static_cast<const Word*>(word)))
      return *value;
    session.check_not_failed();  // The engine may have died in the middle of its write.
  }
}

}  // namespace

/// Makes writable ranges symmetric until the job ends. Call it once, before a collective that
/// precedes their use. A target's ranges must lie as the caller's do, but for whole pages.
/// Returns 0, or the errno that keeps this rank from being such a target.
int Job::expose(std::span<const std::span<std::byte>> ranges) {
  std::vector<Extent> addresses;
  for (const Bytes range : ranges) addresses.push_back(extent_of(range));
  if (addresses.size() > ExposedMemory::kMostRanges) {
    throw Error(Code::invalid_argument,
                fmt::format("cannot expose {} separate ranges of memory, only {}", addresses.size(),
                            ExposedMemory::kMostRanges));
  }
  Session& session = *session_;
  session.queues().exposed.expose(addresses);
  session.memory().set_exposed(session.queues().exposed);
  return session.memory().process_memory_error();
}

/// An aligned word of 2, 4 or 8 bytes in this rank's symmetric memory. It is never torn, and the
/// write that brought the value is over.
std::uint64_t Job::load_word(const void* word, std::size_t bytes) const {
  if (bytes == 2) return load_whole<std::uint16_t>(*session_, word);
  if (bytes == 4) return load_whole<std::uint32_t>(*session_, word);
  return load_whole<std::uint64_t>(*session_, word);
}

}  // namespace landfall
