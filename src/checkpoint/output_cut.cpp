#include "checkpoint/output_cut.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>

#include "base/hash.hpp"
#include "base/log.hpp"
#include "base/scope_exit.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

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

/// With the message for it.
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

void move_file(const fs::path& from, const fs::path& to) {
  checked(::rename(from.c_str(), to.c_str()),
          fmt::format("move {} to {}", from.native(), to.native()));
}

std::span<const Stay> stays_after(std::span<const Stay> stays, const OutputMark& mark) {
  return stays.subspan(std::min<std::size_t>(mark.stay + 1, stays.size()));
}

/// Where a repeat goes on in a file that its checkpoint does not know.
std::optional<OutputMark> find_start(const fs::path& path, const Takeover& takeover,
                                     const OutputNote& note) {
  const OutputOwner& owner = takeover.owner;
  const OutputOwner& last = note.last.owner;
  if (takeover.surplus == Surplus::unknown ||
      (last.run == owner.run && last.attempt == owner.attempt))
    return std::nullopt;
  // A run that was lost before any checkpoint reached its folder has not handed on its lineage.
  const auto is_ours = [&](const Stay& stay) {
    return stay.lineage == owner.lineage ||
           (stay.home == owner.home && owner.home != 0 && !owner.is_upgraded);
  };
  const auto first = std::ranges::find_if(note.stays, is_ours);
  if (first == note.stays.end()) {
    if (note.stays.empty() && owner.has_lost_notes) return OutputMark{};
    return std::nullopt;
  }
  OutputMark mark{first->start, std::uint64_t(first - note.stays.begin())};
  if (takeover.surplus == Surplus::cut && last.lineage == owner.lineage &&
      last.rank == owner.rank && note.last.path == hash_text(path.native()))
    put_back(path, takeover.folder, note.stays, mark, owner);
  const FileIdentity here = identity_of(path);
  const auto stay = std::find_if(first, note.stays.end(), [&](const Stay& each) {
    return is_ours(each) && each.file == here;
  });
  if (stay != note.stays.end() && mark.length > 0) mark.length = stay->start;
  mark.length = std::min(mark.length, length_of(path));
  return mark;
}

}  // namespace

std::optional<std::uint64_t> take_over_output(const fs::path& path, const Takeover& takeover,
                                              OutputNote& note) {
  const auto& [owner, since, folder, saved, surplus, must_be_unwritten] = takeover;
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

  note = read_note(path);
  const OutputNote::Writer last = note.last;
  const bool is_noted = !note.stays.empty();
  const bool is_kin = last.owner.lineage == owner.lineage;
  const bool is_unsafe = !is_noted || may_still_write(last);
  if (is_noted) require_heir(path, last, owner, surely_joined, nanoseconds_of(now));
  if (const struct statx file = look_up(path);
      must_be_unwritten && (!is_noted || (is_kin && !is_unsafe)) && file.stx_size > 0 &&
      nanoseconds_of(file.stx_mtime) > surely_joined)
    refuse_written(path);
  if (saved) put_back(path, folder, note.stays, *saved, owner);
  if (saved && !is_intact(path, note.stays, *saved)) refuse_damaged(path, saved->length);

  const std::optional<OutputMark> mark = saved ? saved : find_start(path, takeover, note);
  const std::uint64_t length = length_of(path);
  const std::uint64_t kept = mark && surplus == Surplus::cut ? mark->length : length;
  const auto is_foreign = [&](const Stay& stay) { return stay.lineage != owner.lineage; };
  // The checkpoint may know it under another path, or as another rank's.
  const bool is_own =
      is_kin && mark && std::ranges::none_of(stays_after(note.stays, *mark), is_foreign) &&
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

  const bool has_stay = saved && mark->stay < note.stays.size();
  const std::uint64_t start = has_stay ? std::min(note.stays[mark->stay].start, kept) : kept;
  if (mark) note.stays.resize(mark->stay);
  note.stays.push_back({owner.lineage, owner.home, identity_of(path), start});
  note.last = {owner, find_machine(), ::getpid(), joined, hash_text(path.native()), last.ousted};
  const bool is_repeat = is_kin || (last.owner.home == owner.home && owner.home != 0);
  if (mark && is_repeat && last.owner.run != owner.run) {
    std::shift_right(note.last.ousted.begin(), note.last.ousted.end(), 1);
    note.last.ousted[0] = last.owner.run;
  }
  write_note(path, note);
  return mark ? std::optional(kept) : std::nullopt;
}

bool put_back(const fs::path& path, const fs::path& folder, std::span<const Stay> stays,
              const OutputMark& mark, const OutputOwner& owner) {
  // A copy of the checkpoint must not fetch the results that the first run has put away.
  const auto is_own = [&](const Stay& stay) {
    return stay.lineage == owner.lineage && stay.home == owner.home;
  };
  if (mark.stay >= stays.size() || !is_own(stays[mark.stay])) return false;
  const FileIdentity wanted = stays[mark.stay].file;
  const FileIdentity here = identity_of(path);
  if ((here == wanted && here.inode != 0) || (mark.tail != 0 && is_intact(path, stays, mark)))
    return false;
  const fs::path found = find_file(wanted, path, folder);
  // Its whole folder was renamed. What stayed there would be in the way of doing that again.
  if (found.filename() == path.filename() && !read_note(found).stays.empty()) return false;
  // Without a birth, another file may have come by the same inode.
  const bool is_found =
      !found.empty() &&
      (wanted.birth != 0 || (mark.tail != 0 && tail_of(found, mark.length) == mark.tail));
  if (!is_found && mark.length > 0) return false;
  bool is_surplus = length_of(path) == 0;
  for (const Stay& later : stays_after(stays, mark)) {
    if (!is_own(later) || later.start > 0 || later.file == wanted) continue;
    is_surplus |= later.file == here;
    if (later.file == here || later.file.birth == 0) continue;
    if (const fs::path begun = find_file(later.file, path, folder); !begun.empty())
      checked(::unlink(begun.c_str()), "remove " + begun.native());
  }
  if (!is_found) return false;
  if (!is_surplus) move_file(path, name_aside(path, length_of(path)));
  log_line("{} was renamed after the checkpoint, and is {} again", found.native(), path.native());
  move_file(found, path);
  return true;
}

fs::path find_file(FileIdentity file, const fs::path& path, const fs::path& folder) {
  std::deque<std::pair<fs::path, int>> ahead{{path.parent_path(), 0}};
  if (folder != path.parent_path()) ahead.emplace_back(folder, 0);
  for (; file.inode != 0 && !ahead.empty(); ahead.pop_front()) {
    const auto& [place, depth] = ahead.front();
    DIR* const listing = ::opendir(place.c_str());
    if (listing == nullptr) continue;
    const ScopeExit closes([&] { ::closedir(listing); });
    while (const dirent* entry = ::readdir(listing)) {  // NOLINT(concurrency-mt-unsafe)
      fs::path name = place / entry->d_name;
      if (entry->d_ino == file.inode && entry->d_type != DT_DIR && identity_of(name) == file)
        return name;
      if (depth < 3 && entry->d_name[0] != '.' && entry->d_type != DT_REG)
        ahead.emplace_back(name, depth + 1);
    }
  }
  return {};
}

bool is_intact(const fs::path& path, std::span<const Stay> stays, const OutputMark& mark) {
  const FileIdentity here = identity_of(path);
  const auto has_begun_anew = [&](const Stay& later) {
    return later.file == here && later.start < mark.length;
  };
  if (length_of(path) < mark.length ||
      std::ranges::any_of(stays_after(stays, mark), has_begun_anew))
    return false;
  return mark.tail == 0 || (mark.stay < stays.size() && stays[mark.stay].file == here) ||
         tail_of(path, mark.length) == mark.tail;
}

void refuse_damaged(const fs::path& path, std::uint64_t saved) {
  const std::uint64_t length = length_of(path);
  throw Error(
      Code::mismatch,
      fmt::format("finds {} bytes in {}, which had {} {}at the checkpoint. The program "
                  "must open it for appending, and a spare needs the same file. If it was "
                  "moved or compressed, put it back. To go on without those bytes, waive it",
                  length, path.native(), saved, length < saved ? "" : "others "));
}

void refuse_written(const fs::path& path) {
  throw Error(
      Code::mismatch,
      fmt::format("has registered {} after writing to it, so a restart could lose or repeat "
                  "those bytes. Register it right after opening it, even before a header. A "
                  "file that is written whole needs no registering",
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
