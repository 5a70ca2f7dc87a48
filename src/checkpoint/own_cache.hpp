#pragma once

#include <future>
#include <memory>

#include "bootstrap/fields.hpp"
#include "checkpoint/disk/closed_files.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// Other nodes go on from a lost node's checkpoint, and cannot sync the files that it had closed.
/// So a rank that has written any syncs them itself, before its piece leaves it.
class OwnCache {
 public:
  /// Collective.
  OwnCache(Job& job, Duration patience);

  /// Not collective. It ends the job if a write is lost. A disk that stalls holds up one call,
  /// so that of the checkpoints is left to the writer.
  void sync(const Fields& folders);

 private:
  bool has_ended();

  Job& job_;
  Duration patience_;
  bool is_shared_ = false;  ///< All ranks work on one mount of one machine, which any writer syncs.
  std::optional<std::uint64_t> synced_bytes_ = 0;
  std::shared_ptr<disk::ClosedFiles> files_ = std::make_shared<disk::ClosedFiles>();
  std::future<void> sync_;
};

}  // namespace landfall
