#include "checkpoint/disk/posix_storage.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <future>
#include <random>
#include <thread>

#include "base/scope_exit.hpp"

namespace landfall::disk {
namespace {

/// One is filled while the other is written. Their size is that of Lustre's largest usual request.
constexpr std::size_t kBufferBytes = 4 << 20;
constexpr int kReadTries = 5;
constexpr Duration kBetweenReads = std::chrono::milliseconds(250);

/// Gives -1 and errno on a failure.
int write_all(int fd, Bytes bytes, bool skips_cache) {
  while (!bytes.empty()) {
    // The page cache would double the processor time. A file system without O_DIRECT refuses it.
    ::fcntl(fd, F_SETFL, std::exchange(skips_cache, false) ? O_DIRECT : 0);
    const auto count = TEMP_FAILURE_RETRY(::write(fd, bytes.data(), bytes.size()));
    if (count < 0) return -1;
    bytes = bytes.subspan(count);
  }
  return 0;
}

auto whole_file(short type) {
  struct flock range {};
  range.l_type = type;
  return range;
}

int result_of(const std::error_code& error) {
  errno = error.value();
  return error && errno != ENOENT ? -1 : 0;
}

std::vector<std::string> names_in(const Path& folder, std::error_code& error) {
  std::vector<std::string> names;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

/// Folders that only lie beside those of jobs are listed too, and must get no file.
bool is_of_a_job(const Path& folder) {
  const auto has_claim = [](const Path& each) {
    std::error_code ignored;
    return std::ranges::any_of(names_in(each, ignored), [](const std::string& name) {
      return name.starts_with("claim-") || name.starts_with("new-claim-");
    });
  };
  return has_claim(folder) || has_claim(folder.parent_path());
}

}  // namespace

struct PosixStorage::Buffers {
  alignas(2 << 20) std::array<std::array<std::byte, kBufferBytes>, 2> each;
};

// They take memory only as they are used.
PosixStorage::PosixStorage() : buffers_(std::make_unique_for_overwrite<Buffers>()) {
  // A device takes only so many separate pages in one request.
  ::madvise(buffers_.get(), sizeof(Buffers), MADV_HUGEPAGE);
}
PosixStorage::~PosixStorage() = default;

template <class Call>
auto PosixStorage::run(const char* action, const Path& path, Call call) {
  ++activity_;
  const auto result = TEMP_FAILURE_RETRY(call());
  const int error = errno;
  ++activity_;
  if (result >= 0) return result;
  throw DiskError(error, fmt::format("cannot {} {}: {}{}", action, path.string(),
                                     std::generic_category().message(error), limit_hint(error)));
}

template <class Call>
auto PosixStorage::run_read(const char* action, const Path& path, Call call) {
  for (int tries = 1;; ++tries, sleep(kBetweenReads)) {
    try {
      return run(action, path, call);
    } catch (const DiskError& error) {
      if ((error.number != EIO && error.number != ESTALE) || tries == kReadTries) throw;
    }
  }
}

class PosixStorage::File final : public Output, public Input {
 public:
  File(PosixStorage& storage, const Path& path, int flags)
      : storage_(storage), path_(path), fd_(storage.open_as(path, flags)) {}
  ~File() override {
    ++storage_.activity_;  // On NFS, closing waits for the server too.
    write_ = {};
    fd_ = Fd();
    ++storage_.activity_;
  }

  std::span<std::byte> extend(std::size_t most) override {
    if (filled_ == kBufferBytes) {
      await_write();
      write_ = std::async(std::launch::async, [fd = fd_.get(), full = buffer()] {
        return write_all(fd, full, true) < 0 ? errno : 0;
      });
      turn_ = 1 - turn_;
      filled_ = 0;
    }
    const auto room = buffer().subspan(filled_, std::min(most, kBufferBytes - filled_));
    filled_ += room.size();
    return room;
  }

  void sync() override {
    await_write();
    storage_.run("write", path_,
                 [&] { return write_all(fd_.get(), buffer().first(filled_), false); });
    storage_.run("sync", path_, [&] { return ::fsync(fd_.get()); });
  }

  std::uint64_t size() override {
    return storage_.run("read", path_, [&] { return ::lseek(fd_.get(), 0, SEEK_END); });
  }

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    while (!into.empty()) {
      const auto count = storage_.run_read("read", path_, [&] {
        return ::pread(fd_.get(), into.data(), into.size(), static_cast<off_t>(offset));
      });
      if (count == 0) return false;
      into = into.subspan(count);
      offset += count;
    }
    return true;
  }

 private:
  std::span<std::byte> buffer() const { return storage_.buffers_->each.at(turn_); }

  void await_write() {
    if (!write_.valid()) return;
    storage_.run("write", path_, [&] { return -(errno = write_.get()); });
  }

  PosixStorage& storage_;
  Path path_;
  Fd fd_;
  int turn_ = 0;
  std::size_t filled_ = 0;
  std::future<int> write_;  ///< Gives 0 or an errno.
};

Fd PosixStorage::open_as(const Path& path, int flags) {
  const auto call = [&] { return ::open(path.c_str(), flags | O_CLOEXEC, 0666); };
  return Fd(static_cast<int>((flags & O_CREAT) != 0 ? run("create", path, call)
                                                    : run_read("open", path, call)));
}

std::unique_ptr<Storage::Output> PosixStorage::create(const Path& file) {
  return std::make_unique<File>(*this, file, O_WRONLY | O_CREAT | O_TRUNC);
}

std::unique_ptr<Storage::Input> PosixStorage::open(const Path& file) {
  return std::make_unique<File>(*this, file, O_RDONLY);
}

void PosixStorage::overwrite(const Path& file, Bytes bytes) {
  const Fd fd = open_as(file, O_WRONLY);
  run("write", file, [&] { return write_all(fd.get(), bytes, false); });
}

bool PosixStorage::drop_cached_listing(const Path& folder) {
  struct stat status {};
  if (::stat(folder.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return true;
  if (struct statfs system{}; status.st_dev != listed_device_) {
    if (::statfs(folder.c_str(), &system) != 0) return errno != ENOENT;
    listed_device_ = status.st_dev;
    is_fuse_ = system.f_type == FUSE_SUPER_MAGIC;
  }
  // Any change will do, and this one needs no room.
  constexpr std::array<timespec, 2> kAccessedNow{{{0, UTIME_NOW}, {0, UTIME_OMIT}}};
  if (!is_fuse_ || ::utimensat(AT_FDCWD, folder.c_str(), kAccessedNow.data(), 0) == 0) return true;
  if (errno != EACCES && errno != EPERM) return errno != ENOENT;
  if (!is_of_a_job(folder)) return true;
  // Only its owner may make that one. The name is a probe's, so writers remove one that is left.
  std::random_device random;
  const Path probe = folder / fmt::format("tmp-{:08x}{:08x}-by-0", random(), random());
  if (::mknod(probe.c_str(), S_IFREG | 0666, 0) == 0) ::unlink(probe.c_str());
  return true;
}

std::vector<std::string> PosixStorage::list(const Path& folder) {
  std::vector<std::string> names;
  run_read("list", folder, [&] {
    if (!drop_cached_listing(folder)) return 0;
    std::error_code error;
    names = names_in(folder, error);
    return result_of(error);
  });
  std::ranges::sort(names);
  return names;
}

void PosixStorage::make_folder(const Path& folder) {
  run("create", folder,
      [&] { return ::mkdir(folder.c_str(), 0777) == 0 || errno == EEXIST ? 0 : -1; });
}

void PosixStorage::sync_folder(const Path& folder) {
  const Fd fd = open_as(folder, O_RDONLY | O_DIRECTORY);
  run("sync", folder, [&] { return ::fsync(fd.get()); });
}

void PosixStorage::sync_files(const Path& folder) {
  for (const std::string& name : list(folder)) {
    run("sync", folder / name, [&] {
      const Fd fd(::open((folder / name).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
      // A draft may be gone by now, and a file of the user's may be anything.
      return (fd && ::fsync(fd.get()) == 0) || errno == ENOENT || errno == EACCES || errno == EINVAL
                 ? 0
                 : -1;
    });
  }
}

void PosixStorage::watch_output(const Path& folder) {
  ++activity_;
  closed_files_.watch(folder);
  ++activity_;
}

void PosixStorage::sync_output(const std::set<Path>& folders, const Path& root) {
  ++activity_;
  const ScopeExit ends([&] { ++activity_; });
  closed_files_.sync(folders, root);
}

void PosixStorage::rename(const Path& from, const Path& to) {
  run("rename", from, [&] { return ::rename(from.c_str(), to.c_str()); });
}

bool PosixStorage::remove_entry(const Path& path) {
  return 1 == run("remove", path, [&] {
           if (::remove(path.c_str()) == 0 || errno == ENOENT) return 1;
           return errno == ENOTEMPTY || errno == EEXIST ? 0 : -1;
         });
}

void PosixStorage::lock(const Path& file) {
  locked_ = open_as(file, O_RDWR);
  run("lock", file, [&] {
    ::flock(locked_.get(), LOCK_EX | LOCK_NB);  // Every release looks for this one.
    auto range = whole_file(F_WRLCK);
    return std::max(::fcntl(locked_.get(), F_OFD_SETLK, &range), 0);
  });
}

bool PosixStorage::is_locked(const Path& file) {
  const Fd fd = open_as(file, O_RDONLY);
  return 1 == run("lock", file, [&] {
           return ::flock(fd.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK ? 1 : 0;
         });
}

bool PosixStorage::is_locked_by_writer(const Path& file) {
  if (!is_locked(file)) return false;
  const Fd fd = open_as(file, O_RDONLY);
  auto range = whole_file(F_RDLCK);
  run("lock", file, [&] { return std::max(::fcntl(fd.get(), F_OFD_GETLK, &range), 0); });
  return range.l_type != F_UNLCK;
}

void PosixStorage::sleep(Duration time) { std::this_thread::sleep_for(time); }

}  // namespace landfall::disk
