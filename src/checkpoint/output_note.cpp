#include "checkpoint/output_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

namespace landfall {
namespace {

namespace fs = std::filesystem;

fs::path notes_beside(const fs::path& path) { return path.parent_path() / ".landfall"; }

/// Each job has a byte of it. A file system without locks shows no job.
flock lock_presence(const Fd& file, int command, short type, std::uint64_t job) {
  flock byte{
      .l_type = type, .l_whence = SEEK_SET, .l_start = off_t(job >> 2), .l_len = 1, .l_pid = 0};
  if (::fcntl(file.get(), command, &byte) != 0) byte.l_type = F_UNLCK;
  return byte;
}

Fd open_presence(const fs::path& path) {
  return open_as(notes_beside(path) / ".landfall", O_RDONLY | O_CREAT);
}

[[noreturn]] void refuse_sharing(const fs::path& path, const std::string& other) {
  throw Error(Code::mismatch,
              fmt::format("has registered {}, and so has {}. Give each a file of its own, or waive "
                          "this one",
                          path.native(), other));
}

void require_current(const fs::path& path, const OutputNote::Writer& last, const OutputOwner& owner,
                     bool is_superseded) {
  if (last.owner.job == owner.job && last.owner.rank != owner.rank)
    refuse_sharing(path, fmt::format("rank {}", last.owner.rank));
  if (is_superseded || (last.owner.run == owner.run && last.owner.attempt > owner.attempt) ||
      (owner.run != 0 && std::ranges::count(last.ousted, owner.run) > 0))
    throw Error(Code::startup, "has been replaced, and leaves " + path.native() + " alone");
}

}  // namespace

fs::path note_of(const fs::path& path) { return notes_beside(path) / path.filename(); }

OutputNote read_note(const fs::path& path) {
  const fs::path name = note_of(path);
  const Fd file(::open(name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return {};
  const std::string action = "read " + name.native();
  struct stat found {};
  checked(::fstat(checked(file.get(), action), &found), action);
  OutputNote note;
  if (checked(::read(file.get(), &note.last, sizeof note.last), action) != sizeof note.last)
    return {};
  note.stays.resize(found.st_size / sizeof(Stay));
  note.stays.resize(
      checked(::read(file.get(), note.stays.data(), note.stays.size() * sizeof(Stay)), action) /
      sizeof(Stay));
  return note;
}

void write_note(const fs::path& path, const OutputNote& note) {
  const fs::path name = make_notes(path) / path.filename();
  std::string bytes(reinterpret_cast<const char*>(&note.last), sizeof note.last);
  bytes.append(reinterpret_cast<const char*>(note.stays.data()), note.stays.size() * sizeof(Stay));
  write_synced(name, bytes);
  sync_path(name.parent_path());
  sync_path(path.parent_path());
}

void require_owner(const fs::path& path, const OutputOwner& owner) {
  const OutputNote note = read_note(path);
  if (note.stays.empty()) return;
  require_current(path, note.last, owner, false);
  if (note.last.owner.job != owner.job) refuse_sharing(path, "another job");
}

void require_heir(const fs::path& path, const OutputNote::Writer& last, const OutputOwner& owner,
                  std::int64_t joined, std::int64_t now) {
  const OutputOwner& other = last.owner;
  const bool is_home = other.home == owner.home && owner.home != 0;
  // A time that is still to come is from another clock.
  require_current(path, last, owner,
                  is_home && other.run != owner.run && last.joined > joined && last.joined <= now);
  if (is_home || other.job == owner.job ||
      (other.run == owner.run && other.attempt < owner.attempt))
    return;
  if (lock_presence(open_presence(path), F_OFD_GETLK, F_WRLCK, other.job).l_type != F_UNLCK)
    refuse_sharing(path, "another job, which is still running");
}

fs::path make_notes(const fs::path& path) {
  fs::path notes = notes_beside(path);
  if (::mkdir(notes.c_str(), 0777) != 0 && errno != EEXIST) checked(-1, "make " + notes.native());
  return notes;
}

Fd show_presence(const fs::path& path, const OutputOwner& owner) {
  Fd file = open_presence(path);
  lock_presence(file, F_OFD_SETLK, F_RDLCK, owner.job);
  return file;
}

void sync_path(const fs::path& path) {
  const Fd file = open_as(path, O_RDONLY);
  // Some file systems cannot sync a folder.
  if (::fsync(file.get()) != 0 && errno != EINVAL) checked(-1, "sync " + path.native());
}

void write_synced(const fs::path& path, std::string_view bytes) {
  const Fd file = open_as(path, O_WRONLY | O_CREAT);
  const std::string action = "write " + path.native();
  for (std::size_t done = 0; done < bytes.size();)
    done += checked(::write(file.get(), bytes.data() + done, bytes.size() - done), action);
  checked(::ftruncate(file.get(), off_t(bytes.size())), action);
  checked(::fsync(file.get()), action);
}

void move_file(const fs::path& from, const fs::path& to) {
  checked(::rename(from.c_str(), to.c_str()),
          fmt::format("move {} to {}", from.native(), to.native()));
  sync_path(to.parent_path());
  if (from.parent_path() != to.parent_path()) sync_path(from.parent_path());
}

Fd open_as(const fs::path& path, int flags) {
  return Fd(checked(::open(path.c_str(), flags | O_CLOEXEC, 0666), "open " + path.native()));
}

}  // namespace landfall
