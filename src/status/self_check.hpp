#pragma once

#include <map>

#include "status/finding.hpp"

namespace landfall {

/// Finds out whether this node's machine stays slow. It owns no socket, thread or clock.
///
/// The node looks at its own report every few seconds, and compares it with those of a few others
/// only if something in it is amiss.
class SelfCheck {
 public:
  /// A machine has stayed slow once so many looks have found it so, with no two sound ones in a
  /// row between them.
  static constexpr int kLooksToConvict = 5;

  struct Errands {
    std::vector<int> ask;  ///< Their reports go to compare().
    std::vector<int> complain_to;
  };

  explicit SelfCheck(int nodes) : nodes_(nodes) {}

  Errands look(const NodeReport& own);
  /// `reports` begins with the node's own. Returns what to tell the user, if that is news.
  std::optional<std::string> compare(std::span<const NodeReport> reports,
                                     std::span<const NodeNames> names);
  /// Only a sender sees a link's queue and losses, so a card that receives badly must be told.
  void on_complaint(int node) { complaints_[node] = looks_; }

  /// Why the job would do better on another machine, if it would.
  const std::optional<std::string>& reason_to_move() const { return reason_to_move_; }

 private:
  std::vector<int> choose_peers(const NodeReport& own) const;
  void acquit();

  int nodes_;
  int looks_ = 0;
  std::map<int, int> complaints_;  ///< By node: the last look before its latest.
  std::optional<double> usual_loop_time_;
  int slow_looks_ = 0;
  int sound_looks_ = 0;
  bool has_told_ = false;
  std::optional<std::string> reason_to_move_;
};

}  // namespace landfall
