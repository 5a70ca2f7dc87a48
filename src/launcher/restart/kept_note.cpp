#include "launcher/restart/kept_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <thread>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "base/machine.hpp"
#include "launcher/own_files.hpp"

namespace landfall {
namespace {

constexpr std::chrono::seconds kLongestSyncAtExit(2);
/// In shared memory, this hides a copy that could not be removed from the disk.
constexpr const char* kRemoved = "removed";

/// /dev/shm may lie on a disk, where a crash would leave an outdated file.
std::uint64_t hash_of_boot() { return hash_text(boot_id()); }

/// Begins each file.
struct NoteOrigin {
  std::uint64_t boot;
  std::uint64_t memory_folder;
};

NoteOrigin own_origin() {
  struct statvfs folder {};
  ::statvfs("/dev/shm", &folder);
  return {hash_of_boot(), folder.f_fsid};
}

std::pair<NoteOrigin, std::string> read_all(const std::shared_ptr<const Fd>& file) {
  struct stat status {};
  if (!file || ::fstat(file->get(), &status) < 0) return {};
  std::string all(status.st_size, '\0');
  if (::pread(file->get(), all.data(), all.size(), 0) != status.st_size) return {};
  Bytes bytes = std::as_bytes(std::span(all));
  const auto origin = take<NoteOrigin>(bytes);
  if (!origin) return {};
  return {*origin, all.substr(sizeof(NoteOrigin))};
}

bool overwrite(const Fd& file, const std::string& text) {
  static const NoteOrigin kOwn = own_origin();
  const std::string all =
      text.empty() ? "" : std::string(reinterpret_cast<const char*>(&kOwn), sizeof kOwn) + text;
  return ::pwrite(file.get(), all.data(), all.size(), 0) == std::ssize(all) &&
         ::ftruncate(file.get(), std::ssize(all)) == 0;
}

/// Containers that share /var/tmp are different machines, unless they share /dev/shm too.
bool is_of_another_container(const NoteOrigin& origin) {
  const NoteOrigin own = own_origin();
  return origin.boot == own.boot && origin.memory_folder != own.memory_folder;
}

/// A file that is open only for reading takes only a shared lock.
bool lock_alone(const Fd& file, bool is_writable) {
  struct flock own {};
  struct flock rival {};
  own.l_type = is_writable ? F_WRLCK : F_RDLCK;
  rival.l_type = F_WRLCK;
  return ::fcntl(file.get(), F_SETLK, &own) == 0 && ::fcntl(file.get(), F_GETLK, &rival) == 0 &&
         rival.l_type == F_UNLCK;
}

}  // namespace

KeptNote::File::File(const std::string& prefix) {
  const std::vector<std::string> found = find_own_files(prefix + "-*");
  name = found.empty() ? prefix + "-XXXXXX" : found.front();
  Fd file(found.empty() ? ::mkostemp(name.data(), O_CLOEXEC)
                        : ::open(name.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  const bool is_writable = static_cast<bool>(file);
  if (!file && !found.empty() && errno != ENOENT) {
    file = Fd(::open(name.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!file) fd = std::make_shared<Fd>();  // Every use fails, as on a disk that dies later.
  }
  struct stat status {};
  // The last holder may have removed it between the opening and the lock.
  if (file && lock_alone(file, is_writable) && ::fstat(file.get(), &status) == 0 &&
      status.st_uid == ::geteuid() && status.st_nlink != 0) {
    fd = std::make_shared<Fd>(std::move(file));
  }
  is_withheld = !fd && !found.empty();
  is_frozen = fd && !is_writable;
}

void KeptNote::File::remove() {
  if (fd && (::unlink(name.c_str()) == 0 || errno == ENOENT)) fd.reset();
}

KeptNote::KeptNote(const std::string& name)
    : in_memory_(fmt::format("/dev/shm/{}-{:016x}", name, hash_of_boot())),
      on_disk_("/var/tmp/" + name) {
  // To go on with one file would leave the other outdated.
  if (in_memory_.is_withheld || on_disk_.is_withheld) {
    for (File* each : {&in_memory_, &on_disk_}) {
      each->remove();
      each->fd.reset();
    }
  }
  const auto [origin, lasting] = read_all(on_disk_.fd);
  synced_ = syncing_ = lasting;
  // The predecessor may have died before it could.
  if (!synced_.empty()) ::fsync(on_disk_.fd->get());
  text_ = read_all(in_memory_.fd).second;
  is_from_disk_ = text_.empty();
  is_from_container_ = is_from_disk_ && is_of_another_container(origin);
  if (is_from_disk_) text_ = synced_;
  if (text_ == kRemoved) text_.clear();
}

KeptNote::~KeptNote() {
  if (text_.empty()) {
    on_disk_.remove();
    on_disk_.fd ? write(kRemoved) : in_memory_.remove();
    return;
  }
  await_sync(kLongestSyncAtExit);
  copy_to_disk();
  await_sync(kLongestSyncAtExit);
}

void KeptNote::write(std::string text) {
  if (std::exchange(is_written_, true) && text == text_) return;
  text_ = std::move(text);
  if (in_memory_.fd && !overwrite(*in_memory_.fd, text_)) in_memory_.remove();
}

void KeptNote::copy_to_disk() try {
  await_sync({});
  if (!on_disk_.fd || sync_.valid() || synced_ == text_) return;
  if (on_disk_.is_frozen) return drop_copy();
  std::packaged_task<bool()> task([file = on_disk_.fd, text = text_] {
    return overwrite(*file, text) && ::fsync(file->get()) == 0;
  });
  std::future<bool> is_synced = task.get_future();
  std::thread(std::move(task)).detach();
  sync_ = std::move(is_synced);
  syncing_ = text_;
} catch (const std::system_error&) {
  // There is no thread to be had now, and the next call tries again.
}

void KeptNote::await_sync(std::chrono::milliseconds longest) {
  if (!sync_.valid() || sync_.wait_for(longest) != std::future_status::ready) return;
  if (!sync_.get()) return drop_copy();
  has_failed_ = false;
  synced_ = syncing_;
}

void KeptNote::drop_copy() {
  has_failed_ = true;
  on_disk_.remove();
  if (!on_disk_.fd) synced_ = syncing_ = "";
}

}  // namespace landfall
