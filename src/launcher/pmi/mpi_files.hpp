#pragma once

#include <string>

#include "base/fd.hpp"

namespace landfall {

/// The shared memory and session files that MPI leaves behind if its ranks are killed. Open MPI
/// keeps them in the folder. MPICH 5 names them after the PMI store.
class MpiFiles {
 public:
  /// Draws how their names begin. That comes before the keeper is forked, so that whichever of the
  /// launcher's two processes outlives the other can remove the files.
  MpiFiles();
  MpiFiles(const MpiFiles&) = delete;
  MpiFiles& operator=(const MpiFiles&) = delete;
  ~MpiFiles() { remove(); }

  /// A new name for each attempt, since other users have seen the last and could take it.
  std::string draw_folder() const;
  void remove() const;

 private:
  std::string prefix_;
};

/// Creates the folder, which is in use while the result is open. Also removes the files of this
/// user's launchers whose processes were all killed at once. Throws Error.
Fd create_mpi_folder(const std::string& folder);

/// Whoever removes the folder then also removes the files that MPICH makes for this node.
void note_mpich_files(const std::string& folder, std::string_view store_name, int node);

}  // namespace landfall
