#pragma once

#include <atomic>
#include <optional>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "shm/gate.hpp"

namespace landfall {

/// Reads and writes another process's ordinary memory by address. It never reaches a later process
/// with the same pid. Linux may copy a word in parts, or store it twice. Any thread may call.
class ProcessMemory {
 public:
  /// The bytes before `address` have been copied, and the rest have not.
  struct Fault {
    std::uint64_t address;
    int error;  ///< An errno.

    /// The process has ended, or runs another program.
    bool is_gone() const { return error == ESRCH; }
    /// No call by the pid passes the gate, as under Yama.
    bool is_refusal() const { return error == EPERM; }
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

  // These use the /proc/self/mem that the process has opened, which needs no right to trace it.
  // That ignores mprotect, so the caller must know that the owner allows the access.
  [[nodiscard]] std::optional<Fault> read(std::uint64_t address, std::span<std::byte> into) const;
  [[nodiscard]] std::optional<Fault> write(std::uint64_t address, Bytes bytes) const;

  // These take many stretches in one call by the pid, which only the process's Gate makes safe.
  // They stop at a page where the process itself would get a signal.
  [[nodiscard]] std::optional<Fault> read(Stretches stretches, const Gate::Key& gate) const;
  [[nodiscard]] std::optional<Fault> write(Stretches stretches, const Gate::Key& gate) const;

 private:
  std::optional<Fault> copy(Stretches stretches, const Gate::Key& gate, bool writes) const;

  Fd file_;
  mutable pid_t pid_ = 0;  ///< Shared by all threads. 0 once a call by it has been refused.
};

}  // namespace landfall
