#pragma once

#include "shm/node.hpp"

// Copies to and from the ordinary memory of a local rank, by address.

namespace landfall {

// For a lane's one-sided accesses. They return false if a part was not copied. The job then ends
// with that rank's error, and the lane must confirm nothing more.
[[nodiscard]] bool read_ordinary(const Node& node, int local, std::uint64_t address,
                                 std::span<std::byte> into);
[[nodiscard]] bool write_ordinary(const Node& node, int local, std::uint64_t address, Bytes bytes);

/// For the blocks that a step has lent. Where the kernel cannot or may not copy them, it waits for
/// their owner to do so, or for the node's halt. A lane passes its `status`, to show that it waits.
[[nodiscard]] std::optional<ProcessMemory::Fault> copy_lent(const Node& node, int local, Use use,
                                                            ProcessMemory::Stretches stretches,
                                                            ThreadStatus* status = nullptr);

inline constexpr const char* kEngineCannotRead = "its engine cannot read";
inline constexpr const char* kEngineCannotWrite = "its engine cannot write to";

/// Ends the job with that rank's error, which begins with `failure`, as in "rank 2 cannot read".
void blame_memory(const Node& node, int local, std::string_view failure,
                  const ProcessMemory::Fault& fault);

/// Sets `stretches` so that `parts` of another process follow each other from `into` on.
void line_up(std::span<const Bytes> parts, std::byte* into,
             std::vector<ProcessMemory::Stretch>& stretches);

}  // namespace landfall
