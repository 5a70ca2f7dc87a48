#include "checkpoint/disk/posix_storage.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

namespace landfall::disk {
namespace {

/// A file has at most two of these on their way to the disk. So it takes little of the page cache,
/// and the final sync is too short to look like a stall.
constexpr off_t kWindow = 8 << 20;

int result_of(const std::error_code& error) {
  errno = error.value();
  return error && errno != ENOENT ? -1 : 0;
}

}  // namespace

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

class PosixStorage::File final : public Output, public Input {
 public:
  File(PosixStorage& storage, const Path& path, int flags)
      : storage_(storage), path_(path), fd_(storage.open_as(path, flags)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() override {
    ++storage_.activity_;  // On NFS, closing waits for the server too.
    fd_ = Fd();
    ++storage_.activity_;
  }

  void append(Bytes bytes) override {
    while (!bytes.empty()) {
      const auto count = storage_.run(
          "write", path_, [&] { return ::write(fd_.get(), bytes.data(), bytes.size()); });
      bytes = bytes.subspan(count);
      end_ += count;
    }
    for (; end_ - sent_ >= kWindow; sent_ += kWindow) {
      send(sent_, SYNC_FILE_RANGE_WRITE);
      if (sent_ == 0) continue;
      send(sent_ - kWindow, SYNC_FILE_RANGE_WRITE_AND_WAIT);
      forget(sent_ - kWindow, kWindow);
    }
  }

  void sync() override {
    storage_.run("sync", path_, [&] { return ::fsync(fd_.get()); });
    forget(0, end_);
  }

  std::uint64_t size() override {
    return storage_.run("read", path_, [&] { return ::lseek(fd_.get(), 0, SEEK_END); });
  }

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    while (!into.empty()) {
      const auto count = storage_.run("read", path_, [&] {
        return ::pread(fd_.get(), into.data(), into.size(), static_cast<off_t>(offset));
      });
      if (count == 0) return false;
      into = into.subspan(count);
      offset += count;
    }
    return true;
  }

 private:
  /// Linux reports a failed write only once, so fsync would not repeat an error from here.
  void send(off_t from, unsigned how) {
    storage_.run("write", path_, [&] { return ::sync_file_range(fd_.get(), from, kWindow, how); });
  }

  void forget(off_t from, off_t bytes) {
    storage_.run("write", path_,
                 [&] { return ::posix_fadvise(fd_.get(), from, bytes, POSIX_FADV_DONTNEED); });
  }

  PosixStorage& storage_;
  Path path_;
  Fd fd_;
  off_t end_ = 0;
  off_t sent_ = 0;
};

Fd PosixStorage::open_as(const Path& path, int flags) {
  return Fd(static_cast<int>(run((flags & O_CREAT) != 0 ? "create" : "open", path,
                                 [&] { return ::open(path.c_str(), flags | O_CLOEXEC, 0666); })));
}

std::unique_ptr<Storage::Output> PosixStorage::create(const Path& file) {
  return std::make_unique<File>(*this, file, O_WRONLY | O_CREAT | O_TRUNC);
}

std::unique_ptr<Storage::Input> PosixStorage::open(const Path& file) {
  return std::make_unique<File>(*this, file, O_RDONLY);
}

void PosixStorage::overwrite(const Path& file, Bytes bytes) {
  File(*this, file, O_WRONLY).append(bytes);
}

std::vector<std::string> PosixStorage::list(const Path& folder) {
  std::vector<std::string> names;
  run("list", folder, [&] {
    names.clear();
    std::error_code error;
    for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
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

void PosixStorage::rename(const Path& from, const Path& to) {
  run("rename", from, [&] { return ::rename(from.c_str(), to.c_str()); });
}

void PosixStorage::remove(const Path& path) {
  // One call for each file, so that removing many does not look like a stall.
  const auto try_once = [&] { return ::remove(path.c_str()) == 0 || errno == ENOENT ? 0 : -1; };
  if (run("remove", path, [&] { return try_once() == 0 ? 0 : errno == ENOTEMPTY ? 1 : -1; }) == 0)
    return;
  for (const std::string& name : list(path)) remove(path / name);
  run("remove", path, try_once);
}

void PosixStorage::lock(const Path& file) {
  locked_ = open_as(file, O_RDWR);
  run("lock", file, [&] { return std::max(::flock(locked_.get(), LOCK_EX | LOCK_NB), 0); });
}

bool PosixStorage::is_locked(const Path& file) {
  const Fd fd = open_as(file, O_RDONLY);
  return 1 == run("lock", file, [&] {
           return ::flock(fd.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK ? 1 : 0;
         });
}

void PosixStorage::sleep(Duration time) { std::this_thread::sleep_for(time); }

}  // namespace landfall::disk
