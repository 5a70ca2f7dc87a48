#include "checkpoint/disk/closed_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <climits>

#include "base/clock.hpp"
#include "checkpoint/disk/folder.hpp"

namespace landfall::disk {
namespace {

/// A server has long written out an older file, even if its clock is somewhat off.
constexpr time_t kRecentSeconds = 3600;
/// Some servers keep a file's time only to the second, or to two.
constexpr Duration kCoarsestTime = std::chrono::seconds(2);
/// The folder above the checkpoints may be everybody's.
constexpr int kDepthBesideRoot = 2;

bool is_out_of_reach(int error) {
  return error == ENOENT || error == EACCES || error == EPERM || error == ENOTDIR;
}

[[noreturn]] void fail(const Path& path, int error) {
  throw DiskError(error, fmt::format("cannot sync the output in {}: {}", path.string(),
                                     std::generic_category().message(error)));
}

bool is_a_writers(const std::string& name) {
  return names_checkpoint(name) || name.starts_with("tmp-checkpoint-") ||
         name.starts_with("claim-0");
}

}  // namespace

const ClosedFiles::FileSystem* ClosedFiles::open(const Path& folder) {
  Fd fd(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // One that is gone, or not yet made, stands for the file system above it.
  if (!fd && errno == ENOENT && folder.has_relative_path()) return open(folder.parent_path());
  if (!fd && is_out_of_reach(errno)) return nullptr;
  struct stat status {};
  if (!fd || ::fstat(fd.get(), &status) != 0) fail(folder, errno);
  if (const auto known = systems_.find(status.st_dev); known != systems_.end())
    return &known->second;
  struct statfs system {};
  if (::fstatfs(fd.get(), &system) != 0) fail(folder, errno);
  return &(systems_[status.st_dev] = {std::move(fd), status.st_dev, system.f_type});
}

void ClosedFiles::watch(const Path& folder) try { open(folder); } catch (const DiskError&) {
  // The sync tries again, and tells of it.
}

void ClosedFiles::sync(const std::set<Path>& folders, const Path& root, Reach reach) {
  if (!loss_.empty()) throw LostOutput(loss_);
  std::set<Path> all = folders;
  if (!root.empty()) all.insert(root);
  std::set<dev_t> done;
  bool has_closed_one = false;
  for (const Path& folder : all) {
    const FileSystem* const system = open(folder);
    has_closed_one |= system == nullptr;
    if (system == nullptr) continue;
    const bool is_fuse = system->type == FUSE_SUPER_MAGIC;
    if (reach == Reach::own_cache && (is_fuse || system->type == NFS_SUPER_MAGIC)) continue;
    if (done.insert(system->device).second) sync_whole(*system, folder);
    if (!is_fuse) continue;
    sync_each(folder, system->device, INT_MAX);
    if (folder == root) sync_each(root.parent_path(), system->device, kDepthBesideRoot);
  }
  if (has_closed_one) ::sync();  // A user may write below a folder that cannot be listed.
}

void ClosedFiles::sync_whole(const FileSystem& system, const Path& folder) {
  if (TEMP_FAILURE_RETRY(::syncfs(system.folder.get())) == 0) return tick_();
  // NFS has told that to whoever closed the file, and it may well have been a checkpoint's.
  if (system.type == NFS_SUPER_MAGIC && (errno == ENOSPC || errno == EDQUOT)) fail(folder, errno);
  lose(folder);
}

void ClosedFiles::sync_each(const Path& folder, dev_t device, int depth) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0 || status.st_dev != device) return;
  bool has_changed = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error), tick_()) {
    const Path& path = entry->path();
    if (::lstat(path.c_str(), &status) != 0) {
      if (!is_out_of_reach(errno) && errno != ESTALE) fail(path, errno);
    } else if (S_ISREG(status.st_mode)) {
      has_changed |= sync_if_changed(path, status);
    } else if (S_ISDIR(status.st_mode) && depth > 1 && !is_a_writers(path.filename())) {
      sync_each(path, device, depth - 1);
    }
  }
  if (error && !is_out_of_reach(error.value())) fail(folder, error.value());
  if (has_changed) sync_one(folder);
}

bool ClosedFiles::sync_if_changed(const Path& path, const struct stat& file) {
  if (std::max(file.st_mtime, file.st_ctime) < std::time(nullptr) - kRecentSeconds) {
    synced_.erase(path);
    return false;
  }
  const Synced now{{file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec}, clock_now()};
  Synced& last = synced_[path];
  if (last.version != now.version) last = now;
  if (last.is_settled) return false;
  sync_one(path);
  last.is_settled = now.first_seen - last.first_seen >= kCoarsestTime;
  return true;
}

void ClosedFiles::sync_one(const Path& path) {
  const Fd fd(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!fd) return is_out_of_reach(errno) ? void() : fail(path, errno);
  if (TEMP_FAILURE_RETRY(::fsync(fd.get())) == 0) return;
  // The server has no such call, or the file has just been removed.
  if (errno != EINVAL && errno != ENOTSUP && errno != EROFS && errno != ENOENT && errno != ESTALE)
    lose(path);
}

void ClosedFiles::lose(const Path& path) {
  loss_ = fmt::format("the file system of {} has lost a write, which may have been output: {}",
                      path.string(), std::generic_category().message(errno));
  throw LostOutput(loss_);
}

}  // namespace landfall::disk
