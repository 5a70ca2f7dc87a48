#pragma once

#include <atomic>
#include <optional>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "shm/gate.hpp"

namespace landfall {

/// Reads and writes another process's ordinary memory by address, through the /proc/self/mem that
/// the process has opened. That needs no right to trace it, and never reaches a later process with
/// the same pid. Any thread may call.
///
/// Linux may copy a word in parts, or store it twice. It also writes to pages that are read-only,
/// so the caller must know that the owner allows the write.
class ProcessMemory {
 public:
  /// The bytes before `address` have been copied, and the rest have not.
  struct Fault {
    std::uint64_t address;
    int error;  ///< An errno.

    /// The process has ended, or runs another program.
    bool is_gone() const { return error == ESRCH; }
    /// Linux allows no copy by the pid, and there is no descriptor.
    bool is_refusal() const { return error == EBADF; }
  };

  /// Bytes of the process, and their place in ours.
  struct Stretch {
    std::uint64_t address;
    std::span<std::byte> local;
  };
  using Stretches = std::span<const Stretch>;

  /// The descriptor for the caller's own memory. Empty, with errno set, if Linux refuses it, as it
  /// does in a process that is not dumpable.
  static Fd open_own();

  /// False if a seccomp filter may kill the caller for a call by a pid. It forks to find that out.
  static bool survives_calls_by_pid();

  /// Every copy fails.
  ProcessMemory() = default;
  /// `pid` names the process in our PID namespace, or is 0.
  explicit ProcessMemory(Fd file, pid_t pid = 0) : file_(std::move(file)), pid_(pid) {}

  explicit operator bool() const { return static_cast<bool>(file_); }
  /// False once a call by the pid has been refused.
  bool has_pid() const { return std::atomic_ref(pid_).load(std::memory_order_relaxed) != 0; }

  [[nodiscard]] std::optional<Fault> read(std::uint64_t address, std::span<std::byte> into) const;
  [[nodiscard]] std::optional<Fault> write(std::uint64_t address, Bytes bytes) const;

  // These are faster for large copies. They take many stretches in one call by the pid, which only
  // the process's Gate makes safe. Where Linux refuses that, as under Yama, they use the
  // descriptor.
  [[nodiscard]] std::optional<Fault> read(Stretches stretches, const Gate::Key& gate) const;
  [[nodiscard]] std::optional<Fault> write(Stretches stretches, const Gate::Key& gate) const;

 private:
  std::optional<Fault> copy(Stretches stretches, const Gate::Key& gate, bool writes) const;

  Fd file_;
  mutable pid_t pid_ = 0;  ///< Shared by all threads. 0 once a call by it has been refused.
};

}  // namespace landfall
