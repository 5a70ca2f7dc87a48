#pragma once

#include <sys/uio.h>

#include <vector>

#include "shm/gate.hpp"
#include "shm/process_memory.hpp"

namespace landfall {

/// One thread's fast way to a ProcessMemory: many stretches in one call, each copied only once.
/// Where Linux refuses that, as under Yama or seccomp, it goes through the descriptor.
class GatedMemory {
 public:
  struct Stretch {
    std::uint64_t address;
    std::span<std::byte> local;
  };
  using Outcome = std::optional<ProcessMemory::Fault>;

  /// `key` is of the process's Gate, and is read at each call.
  GatedMemory(const ProcessMemory& memory, const Gate::Key& key) : memory_(memory), key_(key) {}

  [[nodiscard]] Outcome read(std::span<const Stretch> stretches) { return copy(stretches, false); }
  [[nodiscard]] Outcome write(std::span<const Stretch> stretches) { return copy(stretches, true); }

 private:
  Outcome copy(std::span<const Stretch> stretches, bool writes);
  std::optional<std::uint64_t> copy_through_gate(std::span<const Stretch> stretches, bool writes);

  const ProcessMemory& memory_;
  const Gate::Key& key_;
  bool is_refused_ = false;
  std::vector<iovec> local_;
  std::vector<iovec> remote_;
};

}  // namespace landfall
