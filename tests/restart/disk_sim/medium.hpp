#pragma once

#include <functional>
#include <map>

#include "base/hash.hpp"
#include "checkpoint/disk/storage.hpp"

namespace landfall::disk_sim {

using disk::Path;

/// A file or folder, as programs see it and as it would be after a loss of power.
struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  /// What is left once the power returns. Each unsynced change of a folder may or may not have
  /// happened, in any combination, and unsynced data is cut short or zeroed.
  std::shared_ptr<Inode> after_power_loss(Random& random) const;
  /// All at once. A null entry removes the name.
  void change(const Entries& changes);

  bool is_folder = false;
  std::vector<std::byte> data{};
  std::vector<std::byte> synced_data{};
  /// As on Linux, a sync that follows a failed one succeeds, but writes nothing.
  bool has_failed = false;
  Entries entries{};
  Entries synced_entries{};
  std::vector<Entries> unsynced{};
};

/// One process's way to the disk. It has no locks, like many shared file systems.
class Mount final : public disk::Storage {
 public:
  enum class Call { read, grow, change, sync };

  struct Hooks {
    /// Before each call. It may let others run, and may throw.
    std::function<void(Call)> before = [](Call) {};
    std::function<void(Duration)> sleep = [](Duration) {};
    /// Just before a file is made. It may throw.
    std::function<void(const Path&)> admit = [](const Path&) {};
  };

  Mount(std::shared_ptr<Inode> root, Hooks hooks)
      : root_(std::move(root)), hooks_(std::move(hooks)) {}

  std::unique_ptr<Output> create(const Path& file) override;
  std::unique_ptr<Input> open(const Path& file) override;
  void overwrite(const Path& file, Bytes bytes) override;
  std::vector<std::string> list(const Path& folder) override;
  void make_folder(const Path& folder) override;
  void sync_folder(const Path& folder) override;
  /// Nobody copies a simulated folder, and its ranks have no output.
  void sync_files(const Path& /*folder*/) override {}
  void sync_output(const std::set<Path>& /*folders*/, const Path& /*root*/) override {}
  void rename(const Path& from, const Path& to) override;
  bool remove_entry(const Path& path) override;
  void lock(const Path& /*file*/) override {}
  bool is_locked(const Path& /*file*/) override { return false; }
  void sleep(Duration time) override { hooks_.sleep(time); }

 private:
  class File;

  std::shared_ptr<Inode> find(const Path& path) const;
  std::shared_ptr<Inode> require(const Path& path) const;

  std::shared_ptr<Inode> root_;
  Hooks hooks_;
};

}  // namespace landfall::disk_sim
