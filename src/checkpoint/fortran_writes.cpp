#include "checkpoint/fortran_writes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <filesystem>
#include <utility>

#include "base/elf_object.hpp"
#include "checkpoint/disk/format.hpp"

namespace landfall {
namespace {

using PathBuffer = std::array<char, PATH_MAX>;

std::array<char, 64> link_to(int descriptor) {
  std::array<char, 64> link{};
  fmt::format_to(link.data(), "/proc/thread-self/fd/{}", descriptor);
  return link;
}

PathBuffer path_of(int descriptor) {
  PathBuffer path{};
  std::ignore = ::readlink(link_to(descriptor).data(), path.data(), path.size() - 1);
  return path;
}

/// An inotify instance, from the first failure on. A descriptor of the file itself would keep its
/// room on a full disk.
std::atomic<int> file_events = -1;

/// It takes no lock and no memory, since a signal handler may call write().
struct FailedWrite {
  enum class State { unused, filling, filled };

  std::atomic<State> state;
  int error, descriptor;
  std::uint64_t device, inode;
  PathBuffer path;
  int watch;                     ///< -1 if the user has none left.
  std::atomic<bool> is_removed;  ///< That excuses nothing: any machine may have made a copy.
  bool is_given_up;              ///< libgfortran has dropped bytes, or nothing can tell.
  // What has yet to be written.
  off_t offset;
  std::size_t count;
  std::uint64_t checksum;
  /// libgfortran counts a failure as -1 bytes written, so each repeat has one more at its end.
  /// Later output must cover those.
  std::size_t strays;

  void await(off_t at, Bytes bytes) {
    offset = at;
    count = bytes.size();
    checksum = disk::checksum_of(bytes);
    strays = 0;
  }

  bool is_repeated_in(off_t at, Bytes bytes) const {
    return !is_given_up && at <= offset && fits(offset - at, count + strays, bytes.size()) &&
           (count == 0 || disk::checksum_of(bytes.subspan(offset - at, count)) == checksum);
  }

  bool adds_stray(off_t at, Bytes bytes) const {
    return count != 0 && at + bytes.size() == offset + count + strays + 1;
  }

  /// A new file may get the inode of a removed one.
  bool is_of(const struct stat& file) const {
    return !is_removed && device == file.st_dev && inode == file.st_ino;
  }

  void forget() {
    if (watch >= 0) ::inotify_rm_watch(file_events, watch);
    state = State::unused;
  }
};

using FailedWrites = std::array<FailedWrite, 8>;

FailedWrites of_libgfortran;
FailedWrites of_mixed_objects;
std::atomic<bool> has_more;  ///< Than `of_libgfortran` holds.

bool is_filled(const FailedWrite& each) { return each.state == FailedWrite::State::filled; }

void for_each_failure(const auto& visit) {
  for (FailedWrites* failures : {&of_libgfortran, &of_mixed_objects}) {
    for (FailedWrite& each : *failures) {
      if (is_filled(each)) visit(each);
    }
  }
}

int watch_file(int descriptor) {
  if (int none = -1; file_events == none) {
    const int fresh = ::inotify_init1(IN_CLOEXEC | IN_NONBLOCK);
    if (fresh >= 0 && !file_events.compare_exchange_strong(none, fresh)) ::close(fresh);
  }
  return ::inotify_add_watch(file_events, link_to(descriptor).data(), IN_DELETE_SELF);
}

void read_file_events() {
  bool is_any_watched = false;
  for_each_failure([&](const FailedWrite& each) { is_any_watched |= each.watch >= 0; });
  // Those of a file have no name behind them.
  for (inotify_event event{}; is_any_watched && ::read(file_events, &event, sizeof event) > 0;) {
    for_each_failure([watch = event.wd, mask = event.mask](FailedWrite& each) {
      if (watch == each.watch && (mask & IN_DELETE_SELF) != 0) each.is_removed = true;
    });
  }
  // That event waits for the last descriptor, and a CLOSE whose flush fails leaves its own open.
  for_each_failure([](FailedWrite& each) {
    if (struct stat file{};
        ::fstat(each.descriptor, &file) == 0 && each.is_of(file) && file.st_nlink == 0)
      each.is_removed = true;
  });
}

void note_failure(FailedWrites& failures, int descriptor, Bytes bytes, int error) {
  if (error == EINTR || error == EBADF || error == EFAULT || descriptor == STDERR_FILENO) return;
  const auto note_without_file = [&] {
    if (&failures == &of_libgfortran) has_more = true;
  };
  // fstat would ask the file's server, which may fail that too.
  struct statx cached {};
  if (::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_NLINK | STATX_INO, &cached) != 0)
    return note_without_file();
  if (!S_ISREG(cached.stx_mode) || cached.stx_nlink == 0) return;
  struct stat file {};
  file.st_dev = makedev(cached.stx_dev_major, cached.stx_dev_minor);
  file.st_ino = cached.stx_ino;
  read_file_events();
  const off_t at = ::lseek(descriptor, 0, SEEK_CUR);
  for (FailedWrite& each : failures) {
    if (!is_filled(each) || !each.is_of(file)) continue;
    if (!each.is_repeated_in(at, bytes)) {
      each.is_given_up = true;
    } else if (each.adds_stray(at, bytes)) {
      ++each.strays;
    } else {
      each.await(at, bytes);
    }
    return;
  }
  for (FailedWrite& each : failures) {
    auto state = FailedWrite::State::unused;
    if (!each.state.compare_exchange_strong(state, FailedWrite::State::filling)) continue;
    each.await(at, bytes);
    each.error = error;
    each.descriptor = descriptor;
    each.device = file.st_dev;
    each.inode = file.st_ino;
    each.path = path_of(descriptor);
    each.is_removed = each.is_given_up = false;
    each.watch = watch_file(descriptor);
    each.state = FailedWrite::State::filled;
    return;
  }
  note_without_file();
}

void note_success(FailedWrites& failures, int descriptor, Bytes bytes) {
  struct stat file {};
  if (std::ranges::none_of(failures, is_filled) || ::fstat(descriptor, &file) != 0) return;
  read_file_events();
  const off_t at = ::lseek(descriptor, 0, SEEK_CUR) - std::ssize(bytes);
  for (FailedWrite& each : failures) {
    if (!is_filled(each) || !each.is_of(file) || !each.is_repeated_in(at, bytes)) continue;
    if (each.adds_stray(at, bytes)) {
      each.offset += std::exchange(each.count, 0);
      ++each.strays;
    } else {
      each.forget();
    }
  }
}

template <FailedWrites& Record>
ssize_t watched_write(int descriptor, const void* bytes, std::size_t count) {
  const ssize_t result = ::write(descriptor, bytes, count);
  const int error = errno;
  const auto* const start = static_cast<const std::byte*>(bytes);
  if (result < 0) note_failure(Record, descriptor, {start, count}, error);
  if (result > 0) note_success(Record, descriptor, {start, static_cast<std::size_t>(result)});
  errno = error;
  return result;
}

/// The program itself discards the file, even if it has read it.
template <auto Delete>
int watched_deletion(const char* path) {
  struct stat file {};
  const bool is_last_name = ::lstat(path, &file) == 0 && file.st_nlink == 1;
  read_file_events();
  FailedWrite* failure = nullptr;
  for_each_failure([&](FailedWrite& each) {
    if (is_last_name && failure == nullptr && each.is_of(file)) failure = &each;
  });
  const int result = Delete(path);
  if (result == 0 && failure != nullptr && is_filled(*failure) && failure->inode == file.st_ino)
    failure->forget();
  return result;
}

}  // namespace

void watch_writes(const FortranImage& image) {
  const bool is_alone =
      std::filesystem::path(image.path).filename().native().starts_with("libgfortran");
  const auto watcher = reinterpret_cast<std::uintptr_t>(
      is_alone ? &watched_write<of_libgfortran> : &watched_write<of_mixed_objects>);
  const ElfObject object(image.object);
  object.for_each_import([&](const std::uintptr_t& word, std::string_view name, bool /*is_weak*/) {
    const auto divert = [&](auto* from, std::uintptr_t to) {
      if (word != to &&
          (word == reinterpret_cast<std::uintptr_t>(from) || object.is_for_calls(word)))
        object.overwrite(word, to);
    };
    if (name == "write") divert(&::write, watcher);
    if (name == "unlink")
      divert(&::unlink, reinterpret_cast<std::uintptr_t>(&watched_deletion<::unlink>));
    if (name == "remove")
      divert(&::remove, reinterpret_cast<std::uintptr_t>(&watched_deletion<::remove>));
  });
}

std::optional<std::string> take_failed_write(std::span<const WrittenUnit> units) {
  read_file_events();
  std::optional<std::string> loss;
  if (has_more.exchange(false)) loss = "cannot flush Fortran's files: an earlier write has failed";
  for (FailedWrites* failures : {&of_libgfortran, &of_mixed_objects}) {
    for (FailedWrite& each : *failures) {
      if (!is_filled(each)) continue;
      const auto has_it = [&](const WrittenUnit& unit) {
        return !each.is_removed && unit.device == each.device && unit.inode == each.inode;
      };
      if (failures == &of_libgfortran || std::ranges::any_of(units, has_it)) {
        loss = fmt::format("cannot flush {}: an earlier write has failed ({})", each.path.data(),
                           std::generic_category().message(each.error));
        if (each.is_removed) {
          *loss +=
              ". It is removed, but a copy may be cut too. To discard such a file, close it "
              "with status=\"delete\"";
        }
      }
      each.forget();
    }
  }
  return loss;
}

}  // namespace landfall
