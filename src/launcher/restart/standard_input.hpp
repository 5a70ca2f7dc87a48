#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.hpp"
#include "launcher/descriptors.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// Gives rank 0 the same standard input in every attempt. A file is rewound, and a pipe or socket
/// is recorded. A device, such as a terminal, is passed on as it is.
class StandardInput {
 public:
  /// A longer stream cannot be repeated.
  static constexpr std::size_t kRecordedBytes = 256 << 20;

  struct State {
    bool is_checked = false;     ///< It is what rank 0 had before, as far as that is known.
    InputDigest digest{};        ///< Of what rank 0 may have read so far, once it is checked.
    std::string trouble{};       ///< Why the job cannot go on with this input.
    bool is_repeatable = false;  ///< Another attempt on this machine would get the same.
  };

  /// `patience` is for a stream that stalls before it has given what rank 0 had before.
  /// The end of a live stream counts only if no shutdown comes within `shutdown_spread`.
  StandardInput(Duration patience, Duration shutdown_spread);
  StandardInput(const StandardInput&) = delete;
  StandardInput& operator=(const StandardInput&) = delete;
  ~StandardInput() { end_attempt(); }

  /// Returns the descriptor for rank 0. A thread checks the input against `earlier`, which another
  /// launcher may have measured, and then feeds a stream to rank 0.
  int begin_attempt(const InputDigest& earlier);
  void end_attempt();
  State state();
  /// It ends the stream's writer too, and the job goes on elsewhere.
  void note_shutdown() { is_shut_down_ = true; }

 private:
  enum class Kind { device, file, pipe, socket };

  void serve(const InputDigest& earlier);
  std::string describe_trouble(const InputDigest& earlier, bool is_stream) const;
  /// These return whether the input is the same, unless the attempt ends first.
  bool check_file(const InputDigest& earlier);
  bool check_stream(const InputDigest& earlier);
  /// Records the stream's next bytes and returns them, or nothing at its end or the deadline. They
  /// leave the stream only at the next call, so input that no rank reads stays for other programs.
  std::string record_more(Time deadline);
  /// Returns false if the stream goes on where it had ended before.
  bool feed(const InputDigest& earlier, const Fd& pipe);
  /// Returns whether rank 0 has read them all.
  bool deliver(std::string_view bytes, const Fd& pipe);
  void consume_what_was_read();
  void follow_growth(InputDigest& digest) const;
  bool is_stopped() const;
  /// Waits for that, or for the end of the attempt.
  bool is_true_end() const;
  void publish(State state);

  Duration patience_;
  Duration shutdown_spread_;
  std::atomic<bool> is_shut_down_ = false;
  Kind kind_ = Kind::device;
  off_t start_ = 0;              ///< In a file.
  Duration modified_at_{};       ///< Of a file, as the attempt began.
  std::optional<Pipe> scratch_;  ///< Through which to peek at a pipe.
  Fd ranks_end_;
  Fd stop_;
  std::thread server_;
  // The server's, while it runs.
  Fd feeders_end_;  ///< It stays open after trouble, which rank 0 must not take for the end.
  InputDigest seen_;
  InputDigest accepted_file_;  ///< As the last attempt here began.
  std::string record_;         ///< Empty once the stream has outgrown it.
  std::size_t peeked_ = 0;
  int read_error_ = 0;
  std::uint64_t fed_ = 0;  ///< To rank 0's pipe, in this attempt.

  std::mutex state_mutex_;
  State state_;
};

}  // namespace landfall
