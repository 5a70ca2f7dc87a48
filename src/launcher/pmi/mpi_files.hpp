#pragma once

#include <string>

namespace landfall {

/// The shared memory and session files that MPI leaves behind if its ranks are killed.
class MpiFiles {
 public:
  /// Draws their names. That comes before the keeper is forked, so that whichever of the launcher's
  /// two processes outlives the other can remove them.
  MpiFiles();
  MpiFiles(const MpiFiles&) = delete;
  MpiFiles& operator=(const MpiFiles&) = delete;
  ~MpiFiles() { remove(); }

  /// For Open MPI's. landfall-pmi creates it.
  const std::string& folder() const { return folder_; }
  /// MPICH 5 names its files after the PMI store, and would use those of a killed job again.
  const std::string& store() const { return store_; }
  void remove() const;

 private:
  std::string folder_;
  std::string store_;
};

}  // namespace landfall
