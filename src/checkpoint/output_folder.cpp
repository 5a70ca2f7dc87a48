#include "checkpoint/output_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>

namespace landfall {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOthersWrite = S_IWGRP | S_IWOTH;

/// What a new file of mode 0600 looks like there. Some file systems show other owners and modes.
std::optional<struct stat> probe(const Fd& folder, dev_t device) {
  static std::mutex mutex;
  static auto& known = *new std::map<dev_t, struct stat>;  // A static Job may end late.
  const std::scoped_lock lock(mutex);
  if (known.contains(device)) return known[device];
  const std::string name = fmt::format(".probe-{:x}", ::randombytes_random());
  const Fd file(::openat(folder.get(), name.c_str(), O_RDONLY | O_CREAT | O_EXCL, 0600));
  if (!file && (errno == EACCES || errno == EPERM || errno == EROFS)) return std::nullopt;
  struct stat own {};
  checked(::fstat(checked(file.get(), "write to .landfall"), &own), "look into .landfall");
  ::unlinkat(folder.get(), name.c_str(), 0);
  return known[device] = own;
}

/// Whether `file` is this user's, and has none of the `banned` modes.
bool is_own(const struct stat& file, const Fd& folder, mode_t banned) {
  if (file.st_uid == ::geteuid() && (file.st_mode & banned) == 0) return true;
  const std::optional<struct stat> own = probe(folder, file.st_dev);
  return own && file.st_uid == own->st_uid && (file.st_mode & banned & ~own->st_mode) == 0;
}

/// Nothing unless it is this user's. Then errno is ENOENT if it is missing.
Fd open_own_folder(const fs::path& path) {
  Fd folder(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  if (!folder && (errno == ENOENT || errno == ENOTDIR || errno == EACCES)) {
    errno = ENOENT;
    return {};
  }
  struct stat found {};
  const std::string action = "look at " + path.native();
  checked(::fstat(checked(folder.get(), action), &found), action);
  if (S_ISDIR(found.st_mode) && is_own(found, folder, 0)) return folder;
  errno = EPERM;
  return {};
}

}  // namespace

fs::path notes_beside(const fs::path& path) {
  // Once it is there, it holds the records, whatever becomes of the other.
  fs::path spare = path.parent_path() / fmt::format(".landfall-{}", ::geteuid());
  if (open_own_folder(spare)) return spare;
  const fs::path usual = path.parent_path() / ".landfall";
  return open_own_folder(usual) || errno == ENOENT ? usual : spare;
}

fs::path make_notes(const fs::path& path) {
  make_own_folder(notes_beside(path));
  return notes_beside(path);
}

bool is_notes_name(const fs::path& name) {
  return name == ".landfall" || name.native().starts_with(".landfall-");
}

void require_own_links(const fs::path& path) {
  for (fs::path part = path; part.has_relative_path(); part = part.parent_path()) {
    struct stat link {};
    if (::lstat(part.c_str(), &link) != 0 || !S_ISLNK(link.st_mode) || link.st_uid == 0 ||
        link.st_uid == ::geteuid())
      continue;
    throw Error(Code::mismatch,
                fmt::format("finds another user's link at {}, on the way to its output. Put back "
                            "what was there, or make the link yourself",
                            part.native()));
  }
}

void make_own_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), 0755) != 0 && errno != EEXIST) checked(-1, "make " + folder.native());
  struct stat found {};
  if (::fstat(open_own_folder(folder).get(), &found) != 0) {
    throw Error(Code::mismatch, fmt::format("cannot keep notes in {}, which is a link or another "
                                            "user's. Remove it, or write to another folder",
                                            folder.native()));
  }
  if ((found.st_mode & kOthersWrite) != 0) ::chmod(folder.c_str(), found.st_mode & ~kOthersWrite);
}

Fd open_record(const fs::path& path, int flags) {
  const std::string action = "open " + path.native();
  const bool creates = (flags & O_CREAT) != 0;
  const Fd folder = open_own_folder(path.parent_path());
  if (!folder && !creates) return {};
  const fs::path name = path.filename();
  flags |= O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  struct stat found {};
  if (::fstatat(checked(folder.get(), action), name.c_str(), &found, AT_SYMLINK_NOFOLLOW) != 0) {
    if (errno != ENOENT) checked(-1, action);
    if (!creates) return {};
  } else if (!S_ISREG(found.st_mode) || !is_own(found, folder, kOthersWrite) ||
             (creates && (flags & O_WRONLY) != 0 && found.st_nlink > 1)) {
    if (!creates) return {};
    ::unlinkat(folder.get(), name.c_str(), 0);
    flags |= O_EXCL;
  }
  Fd file(::openat(folder.get(), name.c_str(), flags, 0644));
  if (!file && (creates || errno != ENOENT)) checked(-1, action);
  return file;
}

std::optional<std::string> read_record(const fs::path& path) {
  const Fd file = open_record(path, O_RDONLY);
  if (!file) return std::nullopt;
  std::string bytes;
  std::array<char, 4096> block{};
  while (const auto count =
             checked(::read(file.get(), block.data(), block.size()), "read " + path.native()))
    bytes.append(block.data(), count);
  return bytes;
}

void write_synced(const Fd& file, std::string_view bytes, const fs::path& path) {
  const std::string action = "write " + path.native();
  for (std::size_t done = 0; done < bytes.size();)
    done += checked(::write(file.get(), bytes.data() + done, bytes.size() - done), action);
  checked(::ftruncate(file.get(), ::lseek(file.get(), 0, SEEK_CUR)), action);
  checked(::fsync(file.get()), action);
}

void sync_path(const fs::path& path) {
  const Fd file = open_as(path, O_RDONLY);
  // Some file systems cannot sync a folder.
  if (::fsync(file.get()) != 0 && errno != EINVAL) checked(-1, "sync " + path.native());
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

struct statx look_up(const fs::path& path) {
  struct statx file {};
  // NFS would repeat what it saw before another machine wrote.
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC,
              STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID, &file) != 0 &&
      errno != ENOENT && errno != ENOTDIR)
    checked(-1, "look at " + path.native());
  return file;
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(path, folder).in2 == folder.end();
}

}  // namespace landfall
