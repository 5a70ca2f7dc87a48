#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace landfall {

/// Makes one account of the job from what all its launchers say, and from how they end.
class Endings {
 public:
  /// A launcher that ends more than `span` before the last has left a job that went on.
  explicit Endings(Duration span) : span_(span) {}

  /// Prints `label` and `text`, unless another host has just had the same text.
  void print_once(int node, const std::string& label, const std::string& text, Duration now);
  /// Prints a launcher's line once, or keeps it if it tells of the job's end.
  void note_line(int node, const std::string& line, Duration now);
  /// Whether that launcher has said how the job ended. One that refuses its options does not.
  bool has_last_words(int node) const { return last_words_.contains(node); }
  void note_exit(int node, int status, Duration now);
  void note_loss(Duration heard_at) { lost_heard_at_ = std::max(lost_heard_at_, heard_at); }

  std::optional<Duration> succeeded_at() const { return succeeded_at_; }
  std::optional<Duration> last_exit_at() const { return last_exit_at_; }
  /// The same, without launchers that have left the others to go on.
  std::optional<Duration> ended_at() const { return ended_at_; }
  bool has_succeeded(int node, int status) const;
  /// Prints the cause of a failure, and returns the command's exit status.
  int conclude(int interrupt) const;

 private:
  struct Failure {
    std::string line;
    int status = 1;
    Duration at{};
  };
  struct Speaker {
    int node = 0;
    Duration at{};
  };

  Duration span_;
  std::map<std::string, Speaker> recent_lines_;
  std::map<int, std::string> last_words_;
  std::vector<Failure> failures_;
  std::optional<Duration> succeeded_at_;
  int success_ = 0;  ///< The exit status then.
  std::optional<Duration> last_exit_at_;
  std::optional<Duration> ended_at_;
  Duration lost_heard_at_{};  ///< The last sign of life from any host that was then lost.
};

}  // namespace landfall
