#pragma once

#include <sys/types.h>

#include <array>
#include <mutex>
#include <string>
#include <thread>

#include "base/fd.hpp"
#include "base/time.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// Gives rank 0 the same standard input in every attempt. A file is rewound, and a pipe or socket
/// is recorded. A device, such as a terminal, is passed on as it is.
class StandardInput {
 public:
  StandardInput();
  StandardInput(const StandardInput&) = delete;
  StandardInput& operator=(const StandardInput&) = delete;
  ~StandardInput() { end_attempt(); }

  /// Returns the descriptor for rank 0. Throws Error(Code::startup) unless its bytes begin as
  /// `earlier` says, which another launcher may have measured.
  int begin_attempt(const InputDigest& earlier);
  void end_attempt();
  /// Of what rank 0 may have read so far.
  InputDigest digest() const;

 private:
  enum class Kind { device, file, pipe, socket };

  /// The first `bytes` of the input, or fewer if there are no more.
  std::string beginning(std::size_t bytes);
  void add_to_digest(std::string_view bytes);
  /// Records the stream's next bytes and returns them, or nothing at its end or the deadline. They
  /// leave the stream only at the next call, so input that no rank reads stays for other programs.
  std::string record_more(Time deadline);
  void feed(Fd pipe);
  /// Returns whether rank 0 has read them all.
  bool deliver(std::string_view bytes, const Fd& pipe) const;

  Kind kind_ = Kind::device;
  off_t start_ = 0;            ///< In a file.
  std::array<Fd, 2> scratch_;  ///< A pipe, through which to peek at one.
  Fd ranks_end_;
  Fd stop_;
  std::thread feeder_;
  // The feeder's, while it runs.
  std::string record_;
  std::size_t peeked_ = 0;
  bool has_overflowed_ = false;

  mutable std::mutex digest_mutex_;
  InputDigest digest_;
};

}  // namespace landfall
