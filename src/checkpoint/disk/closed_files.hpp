#pragma once

#include <sys/stat.h>

#include <map>
#include <set>

#include "base/fd.hpp"
#include "checkpoint/disk/storage.hpp"

namespace landfall::disk {

/// Syncs the files that a program has written and closed, of which only the folders are known.
///
/// Linux tells each open descriptor once that its file system has lost a write, and a new one only
/// if nobody has been told. So this keeps one for each file system, and never forgets a loss.
class ClosedFiles {
 public:
  enum class Reach {
    own_cache,  ///< What is lost with this machine. NFS and FUSE pass a file on as it is closed.
    disk,
  };

  /// `tick` is called after each step of a sync that has many.
  explicit ClosedFiles(std::function<void()> tick = [] {}) : tick_(std::move(tick)) {}

  /// From now on, no loss in that folder's file system goes unseen. It does not throw DiskError.
  void watch(const Path& folder);
  /// `root` is the folder of checkpoints, or empty. A program's output often lies beside it. Throws
  /// LostOutput, or DiskError if another try may succeed.
  void sync(const std::set<Path>& folders, const Path& root, Reach reach = Reach::disk);

 private:
  struct FileSystem {
    Fd folder;
    dev_t device = 0;
    long type = 0;
  };

  struct Synced {
    std::tuple<off_t, time_t, long> version;
    Time first_seen;
    bool is_settled = false;  ///< A later change would show in its time.
  };

  /// Null if the folder is closed to this user.
  const FileSystem* open(const Path& folder);
  /// Returns whether it has synced the file, whose folder is then synced too.
  using Visit = std::function<bool(const Path&, const struct stat&)>;

  /// A disk that holds only checkpoints may fail without harm to the run.
  void sync_whole(const FileSystem& system, const Path& folder, bool is_only_root);
  void look_for_output(const Path& root, dev_t device);
  /// False if it has had to leave folders out.
  bool walk(const Path& top, dev_t device, int depth, const Visit& visit);
  std::map<Path, struct stat> list(const Path& folder, dev_t device) const;
  /// A FUSE server hears of fsync, but not of syncfs.
  bool sync_if_changed(const Path& path, const struct stat& file);
  void sync_one(const Path& path);
  [[noreturn]] void lose(const Path& path);

  std::function<void()> tick_;
  std::map<dev_t, FileSystem> systems_;
  std::map<Path, Synced> synced_;  ///< On FUSE.
  std::uint64_t syncs_of_root_ = 0;
  bool has_output_beside_root_ = false;
  bool has_told_ = false;  ///< Of a walk that was cut short.
  std::string loss_;
};

}  // namespace landfall::disk
