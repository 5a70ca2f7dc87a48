#include "checkpoint/disk/closed_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <queue>
#include <utility>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "checkpoint/disk/folder.hpp"

namespace landfall::disk {
namespace {

/// A server has long written out an older file, even if its clock is somewhat off.
constexpr time_t kRecentSeconds = 3600;
/// Some servers keep a file's time only to the second, or to two.
constexpr Duration kCoarsestTime = std::chrono::seconds(2);
/// A checkpoint must reach the disk before a job's time is up, whatever else lies in its folder.
constexpr Duration kLongestSearch = std::chrono::seconds(2);
/// The folder above the checkpoints may be everybody's.
constexpr int kDepthBesideRoot = 2;

bool is_out_of_reach(int error) {
  return error == ENOENT || error == EACCES || error == EPERM || error == ENOTDIR;
}

[[noreturn]] void fail(const Path& path, int error) {
  throw DiskError(error, fmt::format("cannot sync the output in {}: {}", path.string(),
                                     std::generic_category().message(error)));
}

bool is_recent(const struct stat& file) {
  return std::max(file.st_mtime, file.st_ctime) >= std::time(nullptr) - kRecentSeconds;
}

bool is_a_writers(const std::string& name) {
  return names_checkpoint(name) || name.starts_with("tmp-checkpoint-") ||
         name.starts_with("claim-0") || name.starts_with("new-claim-") || name == kWasWholeFile;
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
  std::vector<Path> all(folders.begin(), folders.end());
  if (!root.empty()) all.push_back(root);
  std::set<dev_t> done;
  bool has_closed_one = false;
  for (const Path& folder : all) {
    const FileSystem* const system = open(folder);
    has_closed_one |= system == nullptr;
    if (system == nullptr) continue;
    const bool is_fuse = system->type == FUSE_SUPER_MAGIC;
    if (reach == Reach::own_cache && (is_fuse || system->type == NFS_SUPER_MAGIC)) continue;
    const bool is_root = !root.empty() && &folder == &all.back();
    if (done.insert(system->device).second) sync_whole(*system, folder, is_root);
    if (!is_fuse) continue;
    const auto sync_file = std::bind_front(&ClosedFiles::sync_if_changed, this);
    if (!walk(folder, system->device, INT_MAX, sync_file) && !std::exchange(has_told_, true)) {
      log_line(
          "{} is on FUSE, and has too many folders to search. Closed files are synced only in "
          "those that have changed last",
          folder.string());
    }
    if (is_root) walk(root.parent_path(), system->device, kDepthBesideRoot, sync_file);
  }
  if (has_closed_one) ::sync();  // A user may write below a folder that cannot be listed.
}

void ClosedFiles::sync_whole(const FileSystem& system, const Path& folder, bool is_only_root) {
  const int error = TEMP_FAILURE_RETRY(::syncfs(system.folder.get())) == 0 ? 0 : errno;
  tick_();
  // A disk that has died may show nothing any more, so it is also searched now and then before.
  if (is_only_root && system.type != FUSE_SUPER_MAGIC &&
      (error != 0 || std::has_single_bit(++syncs_of_root_)))
    look_for_output(folder, system.device);
  if (error == 0) return;
  // NFS has told that to whoever closed the file, and it may well have been a checkpoint's.
  const bool was_told = system.type == NFS_SUPER_MAGIC && (error == ENOSPC || error == EDQUOT);
  if (was_told || (is_only_root && !has_output_beside_root_)) fail(folder, error);
  errno = error;
  lose(folder);
}

void ClosedFiles::look_for_output(const Path& root, dev_t device) try {
  const auto note = [&](const Path& /*path*/, const struct stat& file) {
    has_output_beside_root_ |= file.st_uid == ::geteuid() && is_recent(file);
    return false;
  };
  for (const Path& each : {root, root.parent_path()}) {
    if (!has_output_beside_root_) walk(each, device, kDepthBesideRoot, note);
  }
} catch (const DiskError&) {
  // What was found before still counts.
}

bool ClosedFiles::walk(const Path& top, dev_t device, int depth, const Visit& visit) {
  // By the time of their last change, since a new file changes its folder.
  std::priority_queue<std::tuple<time_t, Path, int>> folders;
  folders.emplace(0, top, depth);
  for (Duration spent{}; !folders.empty();) {
    if (spent > kLongestSearch) return false;
    const auto [changed, folder, levels] = folders.top();
    folders.pop();
    const Time since = clock_now();
    const auto entries = list(folder, device);
    spent += clock_now() - since;
    bool has_synced = false;
    for (const auto& [path, status] : entries) {
      if (S_ISREG(status.st_mode)) has_synced |= visit(path, status);
      if (S_ISDIR(status.st_mode) && levels > 1) folders.emplace(status.st_mtime, path, levels - 1);
      tick_();
    }
    if (has_synced) sync_one(folder);
  }
  return true;
}

std::map<Path, struct stat> ClosedFiles::list(const Path& folder, dev_t device) const {
  std::map<Path, struct stat> entries;
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0 || status.st_dev != device) return entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error), tick_()) {
    const Path& path = entry->path();
    if (is_a_writers(path.filename())) continue;
    if (::lstat(path.c_str(), &status) == 0) {
      entries.emplace(path, status);
    } else if (!is_out_of_reach(errno) && errno != ESTALE) {
      fail(path, errno);
    }
  }
  if (error && !is_out_of_reach(error.value())) fail(folder, error.value());
  return entries;
}

bool ClosedFiles::sync_if_changed(const Path& path, const struct stat& file) {
  if (!is_recent(file)) {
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
