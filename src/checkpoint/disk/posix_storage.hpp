#pragma once

#include <atomic>

#include "base/fd.hpp"
#include "checkpoint/disk/closed_files.hpp"

namespace landfall::disk {

/// The real file system, for one thread.
class PosixStorage final : public Storage {
 public:
  PosixStorage();
  ~PosixStorage() override;

  std::unique_ptr<Output> create(const Path& file) override;
  std::unique_ptr<Input> open(const Path& file) override;
  void overwrite(const Path& file, Bytes bytes) override;
  std::vector<std::string> list(const Path& folder) override;
  void make_folder(const Path& folder) override;
  void sync_folder(const Path& folder) override;
  void sync_files(const Path& folder) override;
  void sync_output(const std::set<Path>& folders, const Path& root) override;
  void rename(const Path& from, const Path& to) override;
  bool remove_entry(const Path& path) override;
  void lock(const Path& file) override;
  bool is_locked(const Path& file) override;
  bool is_locked_by_writer(const Path& file) override;
  void sleep(Duration time) override;

  /// As ClosedFiles::watch.
  void watch_output(const Path& folder);

  /// Grows as each system call begins and ends, so a stalled disk shows as one odd value. Any
  /// thread may ask.
  std::uint64_t activity() const { return activity_; }

 private:
  class File;
  struct Buffers;

  /// Returns what `call` does, or throws "cannot `action` `path`" if that is negative.
  template <class Call>
  auto run(const char* action, const Path& path, Call call);
  /// The same for a call that changes nothing, which is tried again after EIO or ESTALE.
  template <class Call>
  auto run_read(const char* action, const Path& path, Call call);
  /// sshfs and its kin would repeat a listing for many seconds. NFS and Lustre ask their server
  /// anyway, and a change to the folder would slow their other clients.
  /// Returns false if that has shown the folder to be gone.
  bool drop_cached_listing(const Path& folder);
  Fd open_as(const Path& path, int flags);

  std::atomic<std::uint64_t> activity_ = 0;
  std::optional<dev_t> listed_device_;
  bool is_fuse_ = false;  ///< Of that device.
  Fd locked_;
  ClosedFiles closed_files_{[this] { activity_ += 2; }};
  std::unique_ptr<Buffers> buffers_;
};

}  // namespace landfall::disk
