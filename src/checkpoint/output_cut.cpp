#include "checkpoint/output_cut.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "base/shell.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kHeadBytes = 4096, kTailBytes = 512;

constexpr std::string_view kMoveAdvice =
    "A program renames it with `job.rename_output(from, to);` and removes it with "
    "`job.remove_output(path);`, which are lf_rename_output and lf_remove_output in C and Fortran";

/// Empty unless all are there.
std::string read_range(const fs::path& path, std::uint64_t start, std::uint64_t count) {
  std::string bytes(count, '\0');
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return ::pread(file.get(), bytes.data(), count, off_t(start)) == std::ssize(bytes) ? bytes : "";
}

void copy_range(const fs::path& from, off_t start, off_t end, const fs::path& to) try {
  const Fd source = open_as(from, O_RDONLY);
  const Fd target = open_as(to, O_WRONLY | O_CREAT | O_EXCL);
  const std::string action = fmt::format("copy {} to {}", from.native(), to.native());
  struct stat file {};
  checked(::fstat(source.get(), &file), action);
  std::ignore = ::fchown(target.get(), -1, file.st_gid);
  ::fchmod(target.get(), file.st_mode);
  while (start < end) {
    errno = ENODATA;
    const auto count =
        ::copy_file_range(source.get(), &start, target.get(), nullptr, end - start, 0);
    if (count <= 0 && errno != EINTR) checked(-1, action);
  }
  checked(::fsync(target.get()), action);
} catch (const Error&) {
  ::unlink(to.c_str());
  throw;
}

fs::path name_aside(const fs::path& path, std::uint64_t bytes) {
  fs::path aside;
  for (int number = 1; aside.empty() || fs::exists(aside); ++number) {
    aside = path.parent_path() /
            fmt::format("{}.cut-{}", path.filename().native().substr(0, NAME_MAX - 15), number);
  }
  log_line("the last {} bytes of {} may be another run's, and are moved to {}", bytes,
           path.native(), aside.native());
  return aside;
}

[[noreturn]] void offer_takeover(const fs::path& path, std::string_view why, std::string_view how) {
  std::error_code removed;
  const fs::path note = note_of(path), near = fs::proximate(note, removed);
  throw Error(
      Code::mismatch,
      fmt::format("finds {} {}. {}, run `install -m 600 /dev/null {}` in its working folder",
                  path.native(), why, how,
                  quote_for_shell(near.empty() || *near.begin() == ".." ? note : near)));
}

}  // namespace

FileIdentity identity_of(const fs::path& path) {
  const struct statx file = look_up(path);
  return {file.stx_ino, (file.stx_mask & STATX_BTIME) != 0 ? nanoseconds_of(file.stx_btime) : 0};
}

std::uint64_t length_of(const fs::path& path) { return look_up(path).stx_size; }

OutputMark mark_of(const fs::path& path, std::uint64_t length) {
  if (length == 0) return {};
  const std::uint64_t tail = std::min(length, kTailBytes);
  return {length, hash_text(read_range(path, length - tail, tail)),
          hash_text(read_range(path, 0, std::min(length, kHeadBytes)))};
}

bool has_other_bytes(const fs::path& path, const OutputMark& mark) {
  if (mark.tail == 0) return false;
  const OutputMark found = mark_of(path, mark.length);
  return found.tail != mark.tail || (mark.head != 0 && found.head != mark.head);
}

bool is_mount_point(const fs::path& path) {
  return (look_up(path).stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

void allow_writing(const fs::path& path) {
  const mode_t mode = look_up(path).stx_mode;
  if ((mode & S_IWUSR) == 0) ::chmod(path.c_str(), mode | S_IWUSR);
}

void cut_back(const fs::path& path, std::uint64_t length, const LastWriter& last) {
  const struct statx file = look_up(path);
  if (file.stx_mode == 0) return;
  bool is_fenced = last.may_still_write();
  if (is_fenced && is_mount_point(path)) {
    if (last.is_named() && last.note.has_left == 0)
      offer_takeover(path, "mounted singly, where its last writer cannot be shut out",
                     "If that one has ended");
    is_fenced = false;
  }
  const bool is_longer = length < file.stx_size;
  if (is_longer && !is_this_launch(last.kinship)) {
    copy_range(path, off_t(length), off_t(file.stx_size), name_aside(path, file.stx_size - length));
    sync_path(path.parent_path());
  }
  if (is_longer) allow_writing(path);
  if (is_fenced) {
    const fs::path draft =
        make_notes(path) / fmt::format(".{:016x}", hash_text(path.filename().native()));
    ::unlink(draft.c_str());
    copy_range(path, 0, off_t(length), draft);
    move_file(draft, path);
  } else if (is_longer) {
    checked(::truncate(path.c_str(), off_t(length)), "cut back " + path.native());
    sync_path(path);
  }
}

void vacate(const fs::path& path, const OutputKin& kin, bool is_own) {
  const auto is_repeated = [&](const fs::path& file) {
    const LastWriter last = find_last_writer(file, kin);
    return length_of(file) == 0 || (is_this_launch(last.kinship) && last.note.start == 0 &&
                                    last.note.owner.rank == kin.self.rank);
  };
  if (!fs::exists(path)) return;
  if (!is_own && !is_notes_name(path.parent_path().filename()) &&
      !std::ranges::all_of(files_at(path), is_repeated))
    return move_file(path, name_aside(path, length_of(path)));
  fs::remove_all(path);
  sync_path(path.parent_path());
}

std::vector<fs::path> files_at(const fs::path& path) {
  if (!fs::is_directory(path)) return {path};
  std::vector<fs::path> files;
  for (fs::recursive_directory_iterator each(path), end; each != end; ++each) {
    if (is_notes_name(each->path().filename())) each.disable_recursion_pending();
    if (!each->is_directory()) files.push_back(*each);
  }
  return files;
}

void refuse(const fs::path& path, FileFate fate, std::uint64_t saved) {
  if (fate == FileFate::foreign) {
    offer_takeover(path, "written by another run, and leaves it alone",
                   "Copy what that run needs. Then, to take it over");
  }
  if (fate == FileFate::unexplained) {
    offer_takeover(path, "with bytes that this run may have written after its checkpoint",
                   "Cut those off, or remove the file. To append to what it has");
  }
  const std::uint64_t length = length_of(path);
  throw Error(
      Code::mismatch,
      fmt::format("finds {} bytes in {}, which had {} {}at the checkpoint. If it was moved "
                  "or changed, put it back, or waive it. The program must only append to "
                  "it, and a spare needs the same file. {}",
                  length, path.native(), saved, length < saved ? "" : "others ", kMoveAdvice));
}

void refuse_rewritten(const fs::path& path) {
  throw Error(Code::mismatch,
              fmt::format("finds bytes of {} overwritten, which a restart could not undo. Only "
                          "append to it. Or register it as uncut, and let each record and count "
                          "follow from the step",
                          path.native()));
}

void refuse_moved(const fs::path& path) {
  throw Error(Code::mismatch,
              fmt::format("finds {} renamed, removed or emptied, which a restart could not undo. "
                          "Put it back before going on. {}",
                          path.native(), kMoveAdvice));
}

void refuse_written(const fs::path& path) {
  throw Error(
      Code::mismatch,
      fmt::format("has registered {} after writing to it, or has written before its restore, so a "
                  "restart could lose or repeat those bytes. Write only after both calls, even a "
                  "header. A file that is written whole needs no registering, unless it is renamed",
                  path.native()));
}

void require_sturdy(const fs::path& path) {
  // The signature may follow a block of the user's.
  const std::uint64_t length = length_of(path);
  for (std::uint64_t at = 0; at < length; at = std::max<std::uint64_t>(512, 2 * at)) {
    if (read_range(path, at, 8) != "\x89HDF\r\n\x1a\n") continue;
    throw Error(
        Code::mismatch,
        fmt::format("has registered {}, an HDF5 or NetCDF-4 file, which a kill may destroy. "
                    "Use the classic format, or close a new file before each checkpoint, "
                    "and do not register it",
                    path.native()));
  }
}

}  // namespace landfall
