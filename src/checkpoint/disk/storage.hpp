#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace landfall::disk {

using Path = std::filesystem::path;

/// The file system has refused a call, or a file is not as it was written.
struct DiskError : std::runtime_error {
  DiskError(int error, const std::string& text) : std::runtime_error(text), number(error) {}

  /// Whether the data is gone, so that it would not help to try again.
  bool is_damage() const { return number == EBADMSG || number == ENOENT; }
  /// A shared file system answers ESTALE for what another machine has removed.
  bool is_absence() const { return number == ENOENT || number == ESTALE; }
  /// Whether the disk or its server may recover by itself.
  bool may_pass() const { return number == EIO || number == ESTALE || number == ETIMEDOUT; }
  bool is_lack_of_room() const { return number == ENOSPC || number == EDQUOT; }

  int number;  ///< An errno, or EBADMSG for wrong contents.
};

/// This job must not use the folder.
struct Refusal : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// A file system has lost a write that may have been the program's. Another sync would succeed
/// without the data, so no later checkpoint may count.
struct LostOutput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// All that checkpoints ask of a file system, so that the simulator can stand in for one. Calls
/// throw DiskError, and any of them may never return.
class Storage {
 public:
  class Output {
   public:
    virtual ~Output() = default;
    /// Lengthens the file by 1 to `most` bytes, which the caller fills before its next call.
    virtual std::span<std::byte> extend(std::size_t most) = 0;
    /// Ends the file. Without it, any of the bytes may be missing.
    virtual void sync() = 0;

    void append(Bytes bytes) {
      while (!bytes.empty()) {
        const std::span<std::byte> room = extend(bytes.size());
        std::memcpy(room.data(), bytes.data(), room.size());
        bytes = bytes.subspan(room.size());
      }
    }
  };

  class Input {
   public:
    virtual ~Input() = default;
    virtual std::uint64_t size() = 0;
    /// False if the file ends too soon.
    virtual bool read(std::uint64_t offset, std::span<std::byte> into) = 0;
  };

  virtual ~Storage() = default;

  /// One at a time.
  virtual std::unique_ptr<Output> create(const Path& file) = 0;
  virtual std::unique_ptr<Input> open(const Path& file) = 0;
  /// Replaces the start of a file that exists. Other machines see that, but it is not synced.
  virtual void overwrite(const Path& file, Bytes bytes) = 0;
  /// Sorted. Empty if there is no such folder.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  /// It may exist. Its parent must.
  virtual void make_folder(const Path& folder) = 0;
  virtual void sync_folder(const Path& folder) = 0;
  /// Those in the folder, whoever has written them.
  virtual void sync_files(const Path& folder) = 0;
  /// As ClosedFiles::sync.
  virtual void sync_output(const std::set<Path>& folders, const Path& root) = 0;
  /// Within one folder. It replaces a file, but no folder that holds anything.
  virtual void rename(const Path& from, const Path& to) = 0;
  /// A file, link or empty folder, which need not exist. False for a folder that holds anything.
  virtual bool remove_entry(const Path& path) = 0;

  /// With all that it holds, or what `is_own` accepts. One that must stay keeps no other.
  void remove(const Path& path, const std::function<bool(const std::string&)>& is_own = {}) {
    if (remove_entry(path)) return;  // First, so that no link is followed.
    std::exception_ptr failure;
    for (const std::string& name : list(path)) {
      try {
        if (!is_own || is_own(name)) remove(path / name, is_own);
      } catch (const DiskError&) {
        failure = std::current_exception();
      }
    }
    if (failure) std::rethrow_exception(failure);
    if (!remove_entry(path)) throw DiskError(ENOTEMPTY, path.string() + " holds other files");
  }

  /// Holds a lock until this object ends, if the file system has locks.
  virtual void lock(const Path& file) = 0;
  /// Only `true` proves anything: a lock may be invisible from another machine.
  virtual bool is_locked(const Path& file) = 0;
  /// The same, but not for a lock that any user who may read the file can take.
  virtual bool is_locked_by_writer(const Path& file) { return is_locked(file); }
  virtual void sleep(Duration time) = 0;
};

}  // namespace landfall::disk
