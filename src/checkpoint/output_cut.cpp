#include "checkpoint/output_cut.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/hash.hpp"
#include "base/log.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

const auto kLoaded = std::chrono::steady_clock::now();

constexpr std::string_view kMoveAdvice =
    "A program renames it with `job.rename_output(from, to);` and removes it with "
    "`job.remove_output(path);`, which are lf_rename_output and lf_remove_output in C and Fortran";

/// Zeroes if it is missing.
struct statx look_up(const fs::path& path) {
  struct statx file {};
  // NFS would repeat what it saw before another machine wrote.
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS | STATX_BTIME,
              &file) != 0 &&
      errno != ENOENT)
    checked(-1, "look at " + path.native());
  return file;
}

std::int64_t nanoseconds_of(statx_timestamp time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::uint64_t find_machine() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat numbering {};
  ::stat("/proc/self/ns/pid", &numbering);
  return hash_text(boot, numbering.st_ino);
}

bool may_still_write(const OutputNote::Writer& last) {
  const auto process = static_cast<pid_t>(last.process);
  return last.machine != find_machine() ||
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

/// Where a repeat goes on in a file that its checkpoint does not know. Its lineage began at
/// `first`.
std::optional<std::uint64_t> find_start(const fs::path& path, const Takeover& takeover,
                                        const OutputNote& note, std::size_t first) {
  const OutputOwner& owner = takeover.owner;
  const OutputOwner& last = note.last.owner;
  if (takeover.surplus == Surplus::unknown ||
      (last.run == owner.run && last.attempt == owner.attempt))
    return std::nullopt;
  if (first < note.stays.size()) return std::min(note.stays[first].start, length_of(path));
  if (!note.stays.empty() || fs::exists(note_of(path))) return std::nullopt;
  if (owner.has_lost_notes) return 0;
  if (!takeover.is_in_copy || takeover.surplus != Surplus::cut || length_of(path) == 0)
    return std::nullopt;
  throw Error(Code::mismatch,
              fmt::format("goes on in another working folder, where {} has bytes but no note. If "
                          "the run wrote them after its checkpoint, remove the file. If they are "
                          "older, run `touch {}`",
                          path.native(), note_of(path).native()));
}

}  // namespace

void await_file_tick() { std::this_thread::sleep_until(kLoaded + 3 * kFileTick); }

std::optional<std::uint64_t> take_over_output(const fs::path& path, const Takeover& takeover) {
  const auto& [owner, since, surplus, saved, must_be_unwritten, is_in_copy] = takeover;
  // The files may be on a server whose clock differs, or counts whole seconds.
  const fs::path notes = make_notes(path);
  const auto clock = [] { return std::chrono::system_clock::now().time_since_epoch().count(); };
  const std::int64_t asked = clock();
  const std::chrono::nanoseconds age = std::chrono::steady_clock::now() - since;
  checked(::utimensat(AT_FDCWD, notes.c_str(), nullptr, 0), "write to " + notes.native());
  const statx_timestamp now = look_up(notes).stx_mtime;
  const bool is_own_clock = asked <= nanoseconds_of(now) && nanoseconds_of(now) <= clock();
  const std::int64_t joined = (is_own_clock ? asked : nanoseconds_of(now)) - age.count();
  const std::int64_t surely_joined =
      joined + (now.tv_nsec == 0 ? 1'000'000'000 : std::chrono::nanoseconds(kFileTick).count());

  OutputNote note = read_note(path);
  const OutputNote::Writer last = note.last;
  const bool is_noted = !note.stays.empty();
  const bool is_kin = last.owner.lineage == owner.lineage;
  const bool is_unsafe = !is_noted || may_still_write(last);
  if (is_noted) require_heir(path, last, owner, surely_joined, nanoseconds_of(now));
  // A file without a note may have been written even before joining.
  const std::int64_t unwritten_since = surely_joined - (is_noted ? 0 : (since - kLoaded).count());
  if (const struct statx file = look_up(path);
      must_be_unwritten && (!is_noted || (is_kin && !is_unsafe)) && file.stx_size > 0 &&
      nanoseconds_of(file.stx_mtime) > unwritten_since)
    refuse_written(path);
  if (saved && !is_intact(path, is_kin ? last.file : FileIdentity(), *saved))
    refuse_damaged(path, saved->length);

  // A run that was lost before any checkpoint reached its folder has not handed on its lineage.
  const auto first = std::ranges::find_if(note.stays, [&](const Stay& stay) {
    return stay.lineage == owner.lineage ||
           (stay.home == owner.home && owner.home != 0 && !owner.is_upgraded);
  });
  const std::optional<std::uint64_t> mark =
      saved ? saved->length : find_start(path, takeover, note, first - note.stays.begin());
  const std::uint64_t length = length_of(path);
  const std::uint64_t kept = mark && surplus == Surplus::cut ? *mark : length;
  const auto is_foreign = [&](const Stay& stay) { return stay.lineage != owner.lineage; };
  // The checkpoint may know it under another path, or as another rank's.
  const bool is_own =
      is_kin && std::none_of(first, note.stays.end(), is_foreign) &&
      (saved || (last.owner.rank == owner.rank && last.path == hash_text(path.native())));
  if (!is_own && kept < length) {
    copy_range(path, off_t(kept), off_t(length), name_aside(path, length - kept));
    sync_path(path.parent_path());
  }
  // The program may have made it read-only since, as a finished file.
  if (kept < length) ::chmod(path.c_str(), look_up(path).stx_mode | S_IWUSR);
  if (mark && fs::exists(path) && is_unsafe) {
    const fs::path draft = notes / fmt::format(".{:016x}", hash_text(path.filename().native()));
    ::unlink(draft.c_str());
    copy_range(path, 0, off_t(kept), draft);
    move_file(draft, path);
  } else if (kept < length) {
    checked(::truncate(path.c_str(), off_t(kept)), "cut back " + path.native());
  }
  if (!saved && kept > 0) sync_path(path);

  const std::uint64_t start =
      mark && first != note.stays.end() ? std::min(first->start, kept) : kept;
  if (mark) note.stays.erase(first, note.stays.end());
  note.stays.push_back({owner.lineage, owner.home, start});
  note.last = {owner,       find_machine(),   ::getpid(), joined, hash_text(path.native()),
               last.ousted, identity_of(path)};
  const bool is_repeat = is_kin || (last.owner.home == owner.home && owner.home != 0);
  if (mark && is_repeat && last.owner.run != owner.run) {
    std::shift_right(note.last.ousted.begin(), note.last.ousted.end(), 1);
    note.last.ousted[0] = last.owner.run;
  }
  write_note(path, note);
  return mark ? std::optional(kept) : std::nullopt;
}

bool is_intact(const fs::path& path, FileIdentity known, const OutputMark& mark) {
  return length_of(path) >= mark.length &&
         (mark.tail == 0 || known == identity_of(path) || tail_of(path, mark.length) == mark.tail);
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

void refuse_damaged(const fs::path& path, std::uint64_t saved) {
  const std::uint64_t length = length_of(path);
  throw Error(
      Code::mismatch,
      fmt::format("finds {} bytes in {}, which had {} {}at the checkpoint. The program "
                  "must open it for appending, and a spare needs the same file. If it was "
                  "moved or compressed, put it back. To go on without those bytes, waive it. {}",
                  length, path.native(), saved, length < saved ? "" : "others ", kMoveAdvice));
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

FileIdentity identity_of(const fs::path& path) {
  const struct statx file = look_up(path);
  const bool has_birth = (file.stx_mask & STATX_BTIME) != 0;
  return {file.stx_ino, has_birth ? std::uint64_t(nanoseconds_of(file.stx_btime)) : 0};
}

std::uint64_t length_of(const fs::path& path) { return look_up(path).stx_size; }

std::uint64_t tail_of(const fs::path& path, std::uint64_t length) {
  std::string tail(std::min<std::uint64_t>(length, 512), '\0');
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto count = ::pread(file.get(), tail.data(), tail.size(), off_t(length - tail.size()));
  return count == std::ssize(tail) ? hash_text(tail) : 0;
}

}  // namespace landfall
