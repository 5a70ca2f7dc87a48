#include "launcher/restart/folder_keeper.hpp"

#include <optional>
#include <thread>

#include "base/clock.hpp"
#include "checkpoint/disk/posix_storage.hpp"
#include "checkpoint/disk/tenancy.hpp"

namespace landfall {
namespace {

/// 0 unless the newest claim is of that attempt or of one before it.
std::uint64_t find_own_claim(const disk::Folder& folder, const FolderKeeper::Use& use) {
  const std::uint64_t number = folder.last_claim();
  const std::optional<disk::Claim> claim = folder.claim(number);
  return claim && claim->run == use.run && claim->attempt <= use.attempt ? number : 0;
}

/// False once that claim needs no more.
bool renew(const disk::Folder& folder, std::uint64_t number) {
  if (folder.newest_claim() != number) return false;
  for (const char* name : {disk::kLeaseFile, disk::kReleasedFile}) {
    if (!folder.claim_has(number, name)) continue;
    const disk::Path file = folder.path_of_claim(number) / name;
    folder.storage().overwrite(file, bytes_of(clock_now()));  // As Beat::count.
    folder.storage().lock(file);
    return true;
  }
  return false;
}

void keep_renewing(const FolderKeeper::Use& use, const std::weak_ptr<const void>& is_wanted) {
  disk::PosixStorage storage;
  const disk::Folder folder(storage, use.root, use.job_name);
  for (std::optional<std::uint64_t> number; !is_wanted.expired();
       storage.sleep(disk::kLeasePeriod)) {
    try {
      if (!number) number = find_own_claim(folder, use);
      if (!renew(folder, *number)) return;
    } catch (const std::runtime_error&) {
      // The next attempt's writers tell of a disk that fails.
    }
  }
}

}  // namespace

void FolderKeeper::keep() try {
  if (!next_) return;
  // It is never joined, since a stalled disk must not hold up the launcher.
  std::thread(keep_renewing, *next_, std::weak_ptr<const void>(next_)).detach();
  kept_ = std::move(next_);
} catch (const std::system_error&) {
  // The ending ranks may have all the user's threads. The next call tries again.
}

}  // namespace landfall
