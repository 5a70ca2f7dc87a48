#include "checkpoint/output_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/hash.hpp"

namespace landfall {
namespace {

namespace fs = std::filesystem;

const auto kLoaded = std::chrono::steady_clock::now();

/// A note of 0.6.0 is as ours up to `path`. From here on it has a lineage, a home and a start for
/// each use of the file.
constexpr std::size_t kOldUses = 368;
using OldUse = std::array<std::uint64_t, 3>;
constexpr std::uint64_t kMostProcesses = 1 << 22;

std::uint64_t find_machine() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat numbering {};
  ::stat("/proc/self/ns/pid", &numbering);
  return hash_text(boot, numbering.st_ino);
}

/// Each job has a byte of it. A file system without locks shows no job.
flock lock_presence(const Fd& file, int command, short type, std::uint64_t job) {
  flock byte{
      .l_type = type, .l_whence = SEEK_SET, .l_start = off_t(job >> 2), .l_len = 1, .l_pid = 0};
  if (::fcntl(file.get(), command, &byte) != 0) byte.l_type = F_UNLCK;
  return byte;
}

OutputNote parse_note(const std::string& bytes) {
  OutputNote note;
  std::memcpy(static_cast<void*>(&note), bytes.data(), sizeof note);
  if (bytes.size() <= kOldUses) return note;
  note.owner.lacks_claim = note.has_left = note.start = 0;
  OldUse use{};
  for (std::size_t at = kOldUses; at + sizeof use <= bytes.size(); at += sizeof use) {
    std::memcpy(use.data(), &bytes[at], sizeof use);
    note.start = use[2];
    if (use[0] == note.owner.lineage) break;
  }
  return note;
}

/// Another user may have given one of this user's folders the name of the notes.
void require_no_other_file(const fs::path& name) {
  struct stat found {};
  if (::lstat(name.c_str(), &found) != 0 || !S_ISREG(found.st_mode) || found.st_nlink > 1) return;
  const auto size = static_cast<std::size_t>(found.st_size);
  if (size == 0 || size == sizeof(OutputNote)) return;
  if (size > kOldUses && (size - kOldUses) % sizeof(OldUse) == 0) {
    OutputNote note;
    std::ifstream(name).read(reinterpret_cast<char*>(&note), sizeof note);
    if (std::uint64_t(note.process) <= kMostProcesses) return;
  }
  throw Error(Code::mismatch, fmt::format("keeps its notes in {}, and finds {} there, which is no "
                                          "note. Move it elsewhere",
                                          name.parent_path().native(), name.filename().native()));
}

Kinship kinship_of(const OutputOwner& other, const OutputKin& kin) {
  const OutputOwner& self = kin.self;
  // A launch that left no checkpoint has not handed on its lineage.
  const auto began = [&](std::uint64_t run) { return other.lineage == hash_text(kin.name, run); };
  if (!kin.runs.contains(other.run)) {
    // The folder may be an older backup, or may have been too full for the claim.
    const bool has_lineage = other.lineage == self.lineage && self.lineage != 0;
    const bool has_home = other.home == self.home;
    if (!has_lineage || !has_home)
      return has_lineage || (has_home && other.lacks_claim != 0) ? Kinship::doubtful
                                                                 : Kinship::stranger;
  }
  if (other.lineage != self.lineage && std::ranges::none_of(kin.runs, began))
    return Kinship::stranger;
  if (other.run != self.run) return Kinship::earlier_launch;
  return other.attempt == self.attempt ? Kinship::this_attempt : Kinship::earlier_attempt;
}

FileTimes read_clock(const fs::path& notes, const OutputKin& kin) {
  FileTimes times = read_own_clock(kin);
  checked(::utimensat(AT_FDCWD, notes.c_str(), nullptr, 0), "write to " + notes.native());
  const statx_timestamp time = look_up(notes).stx_mtime;
  const std::int64_t now = nanoseconds_of(time);
  const std::int64_t lead =
      times.now <= now && now <= read_own_clock(kin).now ? 0 : now - times.now;
  return {times.loaded + lead, times.joined + lead, now,
          time.tv_nsec == 0 ? 1'000'000'000 : times.tick};
}

/// The notes of a file's owner are believed in nothing else.
bool runs_for_its_owner(const fs::path& path) {
  const struct statx file = look_up(path);
  if (file.stx_mode == 0 || file.stx_uid == ::geteuid()) return false;
  const auto shows_a_job = [&](const std::string& name) {
    const fs::path notes = path.parent_path() / name;
    const int flags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
    const Fd note(::open((notes / path.filename()).c_str(), flags));
    const Fd presence(::open((notes / ".landfall").c_str(), flags));
    OutputOwner other;
    return notes != notes_beside(path) &&
           ::read(note.get(), &other, sizeof other) == sizeof other &&
           lock_presence(presence, F_OFD_GETLK, F_WRLCK, other.job).l_type != F_UNLCK;
  };
  return shows_a_job(".landfall") || shows_a_job(fmt::format(".landfall-{}", file.stx_uid));
}

[[noreturn]] void refuse_sharing(const fs::path& path, const std::string& other) {
  throw Error(Code::mismatch,
              fmt::format("has registered {}, and so has {}. Give each a file of its own. Of ranks "
                          "that share one, one registers it, and the others waive and sync it",
                          path.native(), other));
}

void require_current(const fs::path& path, const OutputOwner& other, const OutputOwner& self,
                     bool is_successor) {
  if (other.job == self.job && other.rank != self.rank)
    refuse_sharing(path, fmt::format("rank {}", other.rank));
  if (other.run == self.run ? other.attempt > self.attempt
                            : is_successor && other.home == self.home && self.home != 0)
    throw Error(Code::startup, "has been replaced, and leaves " + path.native() + " alone");
}

}  // namespace

bool LastWriter::may_still_write() const {
  if (!is_named() || kinship == Kinship::this_attempt) return kinship == Kinship::unknown;
  const auto process = static_cast<pid_t>(note.process);
  return note.machine != find_machine() ||
         (process != ::getpid() && (::kill(process, 0) == 0 || errno != ESRCH));
}

void await_file_tick() { std::this_thread::sleep_until(kLoaded + 3 * kFileTick); }

FileTimes read_own_clock(const OutputKin& kin) {
  const std::int64_t now = std::chrono::system_clock::now().time_since_epoch().count();
  const auto steady = std::chrono::steady_clock::now();
  return {now - (steady - kLoaded).count(), now - (steady - kin.joined).count(), now,
          std::chrono::nanoseconds(kFileTick).count()};
}

fs::path note_of(const fs::path& path) { return notes_beside(path) / path.filename(); }

LastWriter find_last_writer(const fs::path& path, const OutputKin& kin) {
  const std::optional<std::string> bytes = read_record(note_of(path));
  if (std::error_code hidden; !bytes)
    return {Kinship::unknown, {}, fs::exists(note_of(path), hidden)};
  if (bytes->size() < sizeof(OutputNote)) return {Kinship::nobody, {}};
  const OutputNote note = parse_note(*bytes);
  return {kinship_of(note.owner, kin), note};
}

bool is_parents(const fs::path& path, const LastWriter& last, const OutputKin& kin) {
  return kin.parents.contains(last.note.owner.home) && last.note.path == hash_text(path.native());
}

bool is_running(const fs::path& path, const LastWriter& last, const OutputKin& kin) {
  const OutputOwner& other = last.note.owner;
  // One that we have replaced may only be paused.
  if (!last.is_named() || other.job == kin.self.job ||
      (other.run == kin.self.run && other.attempt < kin.self.attempt) ||
      (last.kinship == Kinship::earlier_launch && other.home == kin.self.home))
    return false;
  const Fd presence = open_record(notes_beside(path) / ".landfall", O_RDONLY);
  return lock_presence(presence, F_OFD_GETLK, F_WRLCK, other.job).l_type != F_UNLCK;
}

FileTimes require_heir(const fs::path& path, const LastWriter& last, const OutputKin& kin) {
  const FileTimes times = read_clock(make_notes(path), kin);
  if (runs_for_its_owner(path)) refuse_sharing(path, "another user's job, which is still running");
  if (!last.is_named()) return times;
  // A time that is still to come is from another clock.
  const bool is_later =
      last.note.joined > times.joined + times.tick && last.note.joined <= times.now;
  // The restart of a launch that was replaced joins last of all, but gets no claim.
  const bool is_shut_out = kin.self.lacks_claim != 0 && kin.self.attempt > 0;
  require_current(path, last.note.owner, kin.self,
                  !kin.runs.contains(last.note.owner.run) && (is_later || is_shut_out));
  if (is_running(path, last, kin)) refuse_sharing(path, "another job, which is still running");
  return times;
}

void require_owner(const fs::path& path, const OutputKin& kin) {
  const LastWriter last = find_last_writer(path, kin);
  if (!last.is_named()) return;
  require_current(path, last.note.owner, kin.self, true);
  if (last.note.owner.job != kin.self.job) refuse_sharing(path, "another job");
}

void stamp(const fs::path& path, const OutputOwner& owner, std::int64_t joined, std::uint64_t start,
           bool has_left) {
  const OutputNote note{owner, find_machine(),    ::getpid(), joined, hash_text(path.native()),
                        start, has_left ? 1U : 0U};
  const fs::path name = make_notes(path) / path.filename();
  require_no_other_file(name);
  write_synced(open_record(name, O_WRONLY | O_CREAT),
               {reinterpret_cast<const char*>(&note), sizeof note}, name);
  sync_path(name.parent_path());
  sync_path(path.parent_path());
}

void stamp_as_stranger(const fs::path& path) {
  const OutputKin nobody;
  const LastWriter last = find_last_writer(path, nobody);
  if (last.kinship == Kinship::unknown || (last.is_named() && last.note.owner.job == 0)) return;
  if (is_running(path, last, nobody)) refuse_sharing(path, "another job, which is still running");
  stamp(path, {}, 0, 0);
}

void erase_note(const fs::path& path) {
  const fs::path name = note_of(path);
  require_no_other_file(name);
  if (fs::exists(path)) {
    make_notes(path);
    write_synced(open_record(name, O_WRONLY | O_CREAT), "", name);
  } else if (!fs::remove(name)) {
    return;
  }
  sync_path(name.parent_path());
}

Fd show_presence(const fs::path& path, const OutputOwner& owner) {
  Fd file = open_record(make_notes(path) / ".landfall", O_RDONLY | O_CREAT);
  lock_presence(file, F_OFD_SETLK, F_RDLCK, owner.job);
  return file;
}

}  // namespace landfall
