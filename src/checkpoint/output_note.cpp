#include "checkpoint/output_note.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

namespace landfall {
namespace {

namespace fs = std::filesystem;

/// Each job has a byte of it. A file system without locks shows no job.
flock lock_presence(const Fd& file, int command, short type, std::uint64_t job) {
  flock byte{
      .l_type = type, .l_whence = SEEK_SET, .l_start = off_t(job >> 2), .l_len = 1, .l_pid = 0};
  if (::fcntl(file.get(), command, &byte) != 0) byte.l_type = F_UNLCK;
  return byte;
}

Fd open_presence(const fs::path& path) {
  return open_record(make_notes(path) / ".landfall", O_RDONLY | O_CREAT);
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
  const std::string bytes = read_record(note_of(path)).value_or("");
  OutputNote note;
  if (bytes.size() < sizeof note.last + sizeof(Stay)) return {};
  std::memcpy(&note.last, bytes.data(), sizeof note.last);
  note.stays.resize((bytes.size() - sizeof note.last) / sizeof(Stay));
  std::memcpy(note.stays.data(), &bytes[sizeof note.last], note.stays.size() * sizeof(Stay));
  return note;
}

void write_note(const fs::path& path, const OutputNote& note) {
  const fs::path name = make_notes(path) / path.filename();
  std::string bytes(reinterpret_cast<const char*>(&note.last), sizeof note.last);
  bytes.append(reinterpret_cast<const char*>(note.stays.data()), note.stays.size() * sizeof(Stay));
  write_synced(open_record(name, O_WRONLY | O_CREAT), bytes, name);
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

Fd show_presence(const fs::path& path, const OutputOwner& owner) {
  Fd file = open_presence(path);
  lock_presence(file, F_OFD_SETLK, F_RDLCK, owner.job);
  return file;
}

}  // namespace landfall
