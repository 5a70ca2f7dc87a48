#pragma once

#include <array>
#include <future>
#include <memory>
#include <string>

#include "base/fd.hpp"

namespace landfall {

/// A few bytes for a launcher's successor on the same machine, in two locked files. Whoever gets
/// the locks has proof that the last holder is dead.
///
/// The file in shared memory is always current. The one on the local disk outlasts a reboot, and
/// lags behind, since a busy disk must not stop the launcher. It goes without one that it cannot
/// make.
class KeptNote {
 public:
  explicit KeptNote(const std::string& name);
  KeptNote(const KeptNote&) = delete;
  KeptNote& operator=(const KeptNote&) = delete;
  /// Removes the files if the text is empty.
  ~KeptNote();

  /// At first the predecessor's, or empty.
  const std::string& text() const { return text_; }
  /// Whether that came from the disk, which may be a copy of another machine's.
  bool is_from_disk() const { return is_from_disk_; }
  /// Whether it was also written in this boot, beside another /dev/shm.
  bool is_from_container() const { return is_from_container_; }
  void write(std::string text);
  /// Never waits, and is called again until the disk has the text.
  void copy_to_disk();
  /// Whether the last copy that has ended did.
  bool has_failed() const { return has_failed_; }
  /// Whether the predecessor's copy is still on the disk, and cannot be read now.
  bool has_unread_copy() const { return on_disk_.fd && on_disk_.is_frozen && synced_.empty(); }
  /// After a crash now, a successor would find one of these. The older comes first.
  std::array<std::string_view, 2> may_be_on_disk() const { return {synced_, syncing_}; }

 private:
  struct File {
    explicit File(const std::string& prefix);
    void remove();

    std::string name;
    std::shared_ptr<const Fd> fd;
    bool is_withheld = false;  ///< Another process has it, or has just removed it.
    bool is_frozen = false;    ///< It is there, and cannot be written.
  };

  void await_sync(std::chrono::milliseconds longest);
  void drop_copy();

  File in_memory_;
  File on_disk_;
  std::string text_;
  std::string synced_;
  std::string syncing_;
  std::future<bool> sync_;
  bool has_failed_ = false;
  bool is_from_disk_ = false;
  bool is_from_container_ = false;
  bool is_written_ = false;  ///< Until then, a text from the disk stays out of shared memory.
};

}  // namespace landfall
