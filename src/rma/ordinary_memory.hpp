#pragma once

#include "shm/node.hpp"

// Copies to and from the ordinary memory of a local rank, by address.

namespace landfall {

/// A lane's or a rank's way to the blocks that local ranks have lent.
class LentMemory {
 public:
  /// For a lane, which shows on its `status` when it waits.
  LentMemory(const Node& node, ThreadStatus& status) : node_(node), status_(&status) {}
  /// For a rank.
  LentMemory(const Node& node, NodeMemory& memory)
      : node_(node), memory_(&memory), reader_(memory.reader_thread()) {}

  /// Where the kernel cannot or may not copy, it waits for the owner to, or for the node's halt.
  [[nodiscard]] std::optional<ProcessMemory::Fault> copy(int local, Use use,
                                                         ProcessMemory::Stretches stretches);
  /// For a rank that has several reads to make. False if this one cannot join the others.
  bool begin_read(int local, ProcessMemory::Stretches stretches);
  /// How many of those have succeeded before the first that has not.
  std::size_t finish_reads();

 private:
  bool translate(int local, ProcessMemory::Stretches stretches);

  const Node& node_;
  ThreadStatus* status_ = nullptr;
  const NodeMemory* memory_ = nullptr;
  ReaderThread* reader_ = nullptr;
  std::size_t reads_ = 0;  ///< Those that were made at once, for lack of that thread.
  std::vector<ProcessMemory::Stretch> rows_;
};

inline constexpr const char* kEngineCannotRead = "its engine cannot read";
inline constexpr const char* kEngineCannotWrite = "its engine cannot write to";

/// Ends the job with that rank's error, which begins with `failure`, as in "rank 2 cannot read".
void blame_memory(const Node& node, int local, std::string_view failure,
                  const ProcessMemory::Fault& fault);

/// Sets `stretches` so that `parts` of another process follow each other from `into` on.
void line_up(std::span<const Bytes> parts, std::byte* into,
             std::vector<ProcessMemory::Stretch>& stretches);

}  // namespace landfall
