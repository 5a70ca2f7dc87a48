#pragma once

#include <set>
#include <utility>

#include "checkpoint/disk/orders.hpp"

namespace landfall::disk {

/// Tells of the disk's failures on one node, each once until the disk works again.
class Reporter {
 public:
  Reporter(DrainHost& host, DrainStatus& status, int node)
      : host_(host), status_(status), node_(node) {}

  /// Runs `work`, and says what it throws. Returns whether it threw nothing. `sequence` is the
  /// checkpoint that it is about, if any.
  bool guarded(const std::string& failure, const std::function<void()>& work,
               std::uint64_t sequence = UINT64_MAX);
  /// Whether the caller is the first to tell of that errno.
  bool is_new(int error) { return told_.insert(error).second; }
  /// Says whether there were any.
  bool forget_errors() { return !std::exchange(told_, {}).empty(); }
  void note_part_written() { excused_ = 0; }
  /// The job must not use the folder, so guarded() runs nothing.
  bool is_refused() const { return is_refused_; }
  void set_refused(bool is_refused) { is_refused_ = is_refused; }

 private:
  /// Node 0 removes a checkpoint that a newer one has overtaken, whoever is still writing it.
  bool may_be_removed(std::uint64_t sequence);

  DrainHost& host_;
  DrainStatus& status_;
  int node_;
  bool is_refused_ = false;
  std::set<int> told_;         ///< The errors that have been printed since the last success.
  std::uint64_t excused_ = 0;  ///< The one that may_be_removed(), since the last part was written.
};

}  // namespace landfall::disk
