#include "checkpoint/output_cut.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "base/fd.hpp"
#include "base/hash.hpp"
#include "base/log.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

struct Note {
  OutputOwner owner;
  std::uint64_t start = 0;    ///< The file's length when its lineage first registered it.
  std::uint64_t machine = 0;  ///< Where `process` is the writer's number.
  std::int64_t process = 0;
  std::uint64_t path = 0;  ///< Its hash.
  /// The last runs whose work a later one has gone on with. They may only have been suspended.
  std::array<std::uint64_t, 32> ousted{};
};

fs::path note_of(const fs::path& path) {
  return path.parent_path() / ".landfall" / path.filename();
}

Fd open_as(const fs::path& path, int flags) {
  return Fd(checked(::open(path.c_str(), flags | O_CLOEXEC, 0666), "open " + path.native()));
}

std::optional<Note> read_note(const fs::path& path) {
  const Fd file(::open(note_of(path).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  const std::string action = "read " + note_of(path).native();
  checked(file.get(), action);
  Note note;
  if (checked(::read(file.get(), &note, sizeof note), action) != sizeof note) return std::nullopt;
  return note;
}

void write_note(const fs::path& path, const Note& note) {
  const Fd file = open_as(note_of(path), O_WRONLY | O_CREAT);
  const std::string action = "write " + note_of(path).native();
  checked(::write(file.get(), &note, sizeof note), action);
  checked(::fsync(file.get()), action);
  sync_path(note_of(path).parent_path());
}

std::uint64_t find_machine() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat numbering {};
  ::stat("/proc/self/ns/pid", &numbering);
  return hash_text(boot, numbering.st_ino);
}

bool may_still_write(const Note& note) {
  const auto process = static_cast<pid_t>(note.process);
  return note.machine != find_machine() ||
         (process != ::getpid() && (::kill(process, 0) == 0 || errno != ESRCH));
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

void set_aside(const fs::path& path, off_t start, off_t end) {
  fs::path aside;
  for (int number = 1; aside.empty() || fs::exists(aside); ++number)
    aside = fmt::format("{}.cut-{}", path.native(), number);
  copy_range(path, start, end, aside);
  sync_path(path.parent_path());
  log_line("the last {} bytes of {} may be another run's, and are moved to {}", end - start,
           path.native(), aside.native());
}

[[noreturn]] void refuse_sharing(const fs::path& path, const std::string& other) {
  throw Error(Code::mismatch,
              fmt::format("has registered {}, and so has {}. Give each a file of its own, or waive "
                          "this one",
                          path.native(), other));
}

}  // namespace

std::optional<std::uint64_t> take_over_output(const fs::path& path, const OutputOwner& owner,
                                              std::optional<std::uint64_t> saved, Surplus surplus) {
  const std::optional<Note> note = read_note(path);
  const OutputOwner last = note ? note->owner : OutputOwner{};
  if (last.job == owner.job && last.rank != owner.rank)
    refuse_sharing(path, fmt::format("rank {}", last.rank));
  auto ousted = note.value_or(Note{}).ousted;
  if ((last.run == owner.run && last.attempt > owner.attempt) ||
      (owner.run != 0 && std::ranges::count(ousted, owner.run) > 0))
    throw Error(Code::startup, "has been replaced, and leaves " + path.native() + " alone");
  if (saved) require_length(path, *saved);

  const std::uint64_t length = length_of(path);
  const bool is_kin = last.lineage == owner.lineage;
  // A run that was lost before any checkpoint reached its folder has not handed on its lineage.
  const bool is_repeat = surplus != Surplus::unknown &&
                         (is_kin || (last.home == owner.home && owner.home != 0)) &&
                         (last.run != owner.run || last.attempt != owner.attempt);
  const std::uint64_t start = is_repeat ? std::min(note->start, length) : length;
  const std::uint64_t kept = surplus == Surplus::kept ? length : saved.value_or(start);
  const fs::path notes = note_of(path).parent_path();
  if (::mkdir(notes.c_str(), 0777) != 0 && errno != EEXIST) checked(-1, "make " + notes.native());
  // The checkpoint may know it under another path, or as another rank's.
  const bool is_own =
      is_kin && (saved || (last.rank == owner.rank && note->path == hash_text(path.native())));
  if (!is_own && kept < length) set_aside(path, off_t(kept), off_t(length));
  if ((saved || is_repeat) && fs::exists(path) && (!note || may_still_write(*note))) {
    const fs::path draft = notes / fmt::format(".{:016x}", hash_text(path.filename().native()));
    ::unlink(draft.c_str());
    copy_range(path, 0, off_t(kept), draft);
    checked(::rename(draft.c_str(), path.c_str()), "replace " + path.native());
  } else if (kept < length) {
    checked(::truncate(path.c_str(), off_t(kept)), "cut back " + path.native());
  }
  if (!saved && start > 0) sync_path(path);
  if (is_repeat && last.run != owner.run) {
    std::shift_right(ousted.begin(), ousted.end(), 1);
    ousted[0] = last.run;
  }
  write_note(path, {owner, std::min(start, kept), find_machine(), ::getpid(),
                    hash_text(path.native()), ousted});
  sync_path(path.parent_path());
  return saved || is_repeat ? std::optional(kept) : std::nullopt;
}

void require_owner(const fs::path& path, const OutputOwner& owner) {
  const std::optional<Note> note = read_note(path);
  if (!note) return;
  if (note->owner.job != owner.job) refuse_sharing(path, "another job");
  if (note->owner.rank != owner.rank)
    refuse_sharing(path, fmt::format("rank {}", note->owner.rank));
}

void require_length(const fs::path& path, std::uint64_t saved) {
  const std::uint64_t length = length_of(path);
  if (length >= saved) return;
  throw Error(Code::mismatch,
              fmt::format("finds {} bytes in {}, which had {} at the checkpoint. The program must "
                          "open it for appending, and a spare needs the same file. To go on "
                          "without those bytes, waive it",
                          length, path.native(), saved));
}

std::uint64_t length_of(const fs::path& path) {
  struct statx file {};
  // NFS would repeat what it saw before another machine wrote.
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_SIZE, &file) != 0 &&
      errno != ENOENT)
    checked(-1, "look at " + path.native());
  return file.stx_size;
}

void sync_path(const fs::path& path) {
  const Fd file = open_as(path, O_RDONLY);
  // Some file systems cannot sync a folder.
  if (::fsync(file.get()) != 0 && errno != EINVAL) checked(-1, "sync " + path.native());
}

}  // namespace landfall
