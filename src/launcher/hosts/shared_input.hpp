#pragma once

#include <deque>
#include <optional>
#include <string>

namespace landfall {

/// The head's standard input, in numbered chunks, which each host asks for at its own pace.
class SharedInput {
 public:
  /// If any launcher may come to run node 0, chunks are kept as far as a launcher can repeat them.
  explicit SharedInput(bool is_for_all) : is_for_all_(is_for_all), keeps_all_(is_for_all) {}

  /// Empty at the end. Nothing if it is yet to be read, or no longer kept.
  std::optional<std::string> chunk(int node, std::size_t number);
  /// What to poll before read(), or -1 if no more is wanted now.
  int fd() const;
  /// Throws Error, since rank 0 must not take a failure for the end.
  void read();

 private:
  bool is_for_all_;
  bool keeps_all_;
  std::deque<std::string> chunks_;
  std::size_t dropped_ = 0;
  std::size_t bytes_ = 0;
  bool is_wanted_ = false;
};

}  // namespace landfall
