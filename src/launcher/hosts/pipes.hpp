#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launcher/descriptors.hpp"

namespace landfall {

/// Appends what one read() gives, and returns its result. That empties a pipe, so it cuts no write
/// in two that the pipe has kept whole.
ssize_t read_more(int fd, std::string& bytes);

/// Reads a descriptor without waiting.
class PipeSource {
 public:
  PipeSource() = default;
  explicit PipeSource(Fd fd);

  /// Negative after the end.
  int fd() const { return fd_.get(); }
  std::string take();
  /// A last line without its end comes when the descriptor ends.
  std::vector<std::string> take_lines();

 private:
  Fd fd_;
  std::string partial_line_;
};

/// Writes a descriptor without waiting, and keeps what does not fit. It drops all after an error.
class Sink {
 public:
  Sink() = default;
  explicit Sink(Fd fd);

  bool is_open() const { return static_cast<bool>(fd_); }
  bool is_behind() const { return !backlog_.empty(); }
  /// What to poll before flush(), or -1.
  int fd_if_behind() const { return is_behind() ? fd_.get() : -1; }
  void put(std::string_view bytes);
  void flush();

 private:
  Fd fd_;
  std::string backlog_;
};

/// Blocks the signals that launchers pass on, and `one_more`, and gives them as a descriptor.
class SignalSource {
 public:
  explicit SignalSource(int one_more);

  int fd() const { return fd_.get(); }
  std::optional<int> next() const;

 private:
  Fd fd_;
};

}  // namespace landfall
