#pragma once

#include <poll.h>

#include <array>
#include <mutex>

#include "launcher/hosts/pipes.hpp"
#include "launcher/hosts/protocol.hpp"

struct rlimit;

namespace landfall {

/// The process, such as ssh, through which the head reaches the deputy on one host.
class Carrier {
 public:
  /// Runs `command HOST sh`, with the user's own limit on descriptors.
  Carrier(const std::string& command, std::string host, const rlimit& limit);
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;
  /// Kills the process, if it is still there.
  ~Carrier();

  const std::string& host() const { return host_; }
  /// Dropped until the deputy has greeted. Any thread may call it.
  void send(const Frame& frame);

  /// What has arrived, after a beat for any bytes at all. Throws Error if what answers is no deputy
  /// of this version.
  std::vector<Frame> take_frames();
  /// The process's own messages.
  std::vector<std::string> take_lines() { return errors_.take_lines(); }
  std::array<pollfd, 3> descriptors();
  /// Once no more can arrive: how the process has ended, such as "exited with status 255".
  std::optional<std::string> ending() const;
  /// The deputy then ends its launcher, and exits.
  void hang_up();

 private:
  bool take_greeting();
  bool reap();

  std::string host_;
  pid_t pid_ = 0;
  std::optional<int> status_;
  PipeSource output_;
  PipeSource errors_;
  std::string unread_;
  bool is_drained_ = false;  ///< Nothing was left to read after the process had ended.

  std::mutex sending_;
  Sink input_;
  bool is_greeted_ = false;
};

}  // namespace landfall
