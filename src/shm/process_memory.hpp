#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/fd.hpp"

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
  };

  /// The descriptor for the caller's own memory. Empty, with errno set, if Linux refuses it, as it
  /// does in a process that is not dumpable.
  static Fd open_own();

  /// Every copy fails.
  ProcessMemory() = default;
  explicit ProcessMemory(Fd file) : file_(std::move(file)) {}

  explicit operator bool() const { return static_cast<bool>(file_); }

  [[nodiscard]] std::optional<Fault> read(std::uint64_t address, std::span<std::byte> into) const;
  [[nodiscard]] std::optional<Fault> write(std::uint64_t address, Bytes bytes) const;

 private:
  Fd file_;
};

}  // namespace landfall
