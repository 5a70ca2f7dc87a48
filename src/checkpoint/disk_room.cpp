#include "checkpoint/disk_room.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/fd.hpp"

namespace landfall {

bool is_disk_full(const std::filesystem::path& folder) {
  constexpr std::uint64_t kNearlyFull = 64 << 20;
  struct statvfs disk {};
  if (::statvfs(folder.c_str(), &disk) != 0 || disk.f_blocks == 0) return false;
  if (disk.f_bavail == 0) return true;
  // XFS and Btrfs show free blocks that no file can have, and a quota need not show at all.
  const auto lacks_room = [] { return errno == ENOSPC || errno == EDQUOT; };
  const Fd trial(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  // With room, it is only an inode that is lacking.
  if (!trial) return lacks_room() && disk.f_bavail * disk.f_frsize < kNearlyFull;
  // Unlike a write, this is not held to the limit on a file's size.
  return ::fallocate(trial.get(), FALLOC_FL_KEEP_SIZE, 0, 4096) != 0 && lacks_room();
}

}  // namespace landfall
