#pragma once

#include "shm/segment.hpp"
#include "status/report.hpp"

namespace landfall {

/// A node's LinkCounts at one time.
class LinkSample {
 public:
  /// As they were at start-up.
  LinkSample(const JobMap& job, Time start);
  LinkSample(const JobMap& job, const NodeStatus& status, Time now);

  /// Each card, its worst links, and those to `asker`. Their health is as of this call.
  std::vector<LinkReport> since(const LinkSample& earlier, int asker = -1) const;

 private:
  const NodeStatus* status_ = nullptr;
  Time at_;
  std::vector<std::vector<LinkTotals<std::uint64_t>>> totals_;  ///< By rail, then by node.
};

NodeNames names_of(const EngineConfig& config, int node);

inline float in_seconds(Duration duration) {
  return std::chrono::duration<float>(duration).count();
}

}  // namespace landfall
