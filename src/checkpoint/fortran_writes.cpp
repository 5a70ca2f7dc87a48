#include "checkpoint/fortran_writes.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <filesystem>

#include "base/elf_object.hpp"
#include "checkpoint/disk/format.hpp"

namespace landfall {
namespace {

/// It takes no lock and no memory, since a signal handler may call write().
struct FailedWrite {
  enum class State { unused, filling, filled };

  std::atomic<State> state;
  int error;
  std::uint64_t device, inode;
  std::array<char, PATH_MAX> path;
  // What has yet to be written.
  off_t offset;
  std::size_t count;  ///< SIZE_MAX once libgfortran has given up on some of it.
  std::uint64_t checksum;

  void await(off_t at, Bytes bytes) {
    offset = at;
    count = bytes.size();
    checksum = disk::checksum_of(bytes);
  }

  bool is_repeated_in(off_t at, Bytes bytes) const {
    // libgfortran counts a failure as -1 bytes written, and so repeats it with a stray one.
    if (at + bytes.size() == offset + count + 1) return false;
    return at <= offset && fits(offset - at, count, bytes.size()) &&
           disk::checksum_of(bytes.subspan(offset - at, count)) == checksum;
  }

  bool is_of(const struct stat& file) const {
    return device == file.st_dev && inode == file.st_ino;
  }
};

using FailedWrites = std::array<FailedWrite, 8>;

FailedWrites of_libgfortran;
FailedWrites of_mixed_objects;
std::atomic<bool> has_more;  ///< Than `of_libgfortran` holds.

void note_failure(FailedWrites& failures, int descriptor, Bytes bytes, int error) {
  struct stat file {};
  if (error == EINTR || error == EBADF || error == EFAULT || descriptor == STDERR_FILENO ||
      ::fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode) || file.st_nlink == 0)
    return;
  const off_t at = ::lseek(descriptor, 0, SEEK_CUR);
  for (FailedWrite& each : failures) {
    if (each.state != FailedWrite::State::filled || !each.is_of(file)) continue;
    if (each.is_repeated_in(at, bytes)) return each.await(at, bytes);
    each.count = SIZE_MAX;
    return;
  }
  for (FailedWrite& each : failures) {
    auto state = FailedWrite::State::unused;
    if (!each.state.compare_exchange_strong(state, FailedWrite::State::filling)) continue;
    each.await(at, bytes);
    each.error = error;
    each.device = file.st_dev;
    each.inode = file.st_ino;
    each.path = {};
    std::array<char, 64> link{};
    fmt::format_to(link.data(), "/proc/thread-self/fd/{}", descriptor);
    std::ignore = ::readlink(link.data(), each.path.data(), each.path.size() - 1);
    each.state = FailedWrite::State::filled;
    return;
  }
  if (&failures == &of_libgfortran) has_more = true;
}

void note_success(FailedWrites& failures, int descriptor, Bytes bytes) {
  for (FailedWrite& each : failures) {
    if (struct stat file{};
        each.state == FailedWrite::State::filled && ::fstat(descriptor, &file) == 0 &&
        each.is_of(file) &&
        each.is_repeated_in(::lseek(descriptor, 0, SEEK_CUR) - std::ssize(bytes), bytes))
      each.state = FailedWrite::State::unused;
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

/// A name that is gone proves nothing, since the file may have been renamed.
template <auto Delete>
int watched_deletion(const char* path) {
  struct stat file {};
  const bool is_last_name = ::lstat(path, &file) == 0 && file.st_nlink == 1;
  const int result = Delete(path);
  if (result != 0 || !is_last_name) return result;
  for (FailedWrites* failures : {&of_libgfortran, &of_mixed_objects}) {
    for (FailedWrite& each : *failures) {
      if (each.state == FailedWrite::State::filled && each.is_of(file))
        each.state = FailedWrite::State::unused;
    }
  }
  return 0;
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
  std::optional<std::string> loss;
  if (has_more.exchange(false)) loss = "cannot flush Fortran's files: an earlier write has failed";
  for (FailedWrites* failures : {&of_libgfortran, &of_mixed_objects}) {
    for (FailedWrite& each : *failures) {
      if (each.state != FailedWrite::State::filled) continue;
      const auto has_it = [&](const WrittenUnit& unit) {
        return unit.device == each.device && unit.inode == each.inode;
      };
      if (failures == &of_libgfortran || std::ranges::any_of(units, has_it)) {
        loss = fmt::format("cannot flush {}: an earlier write has failed ({})", each.path.data(),
                           std::generic_category().message(each.error));
      }
      each.state = FailedWrite::State::unused;
    }
  }
  return loss;
}

}  // namespace landfall
