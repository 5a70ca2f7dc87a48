#include "checkpoint/own_cache.hpp"

#include <fcntl.h>

#include <array>
#include <fstream>

#include "base/hash.hpp"
#include "base/machine.hpp"
#include "checkpoint/aside.hpp"

namespace landfall {
namespace {

constexpr Duration kTick = std::chrono::milliseconds(50);

/// What this process and its ended children have put in the cache of any disk, if Linux counts it.
std::optional<std::uint64_t> count_written_bytes() {
  std::ifstream counts("/proc/self/io");
  std::uint64_t count = 0;
  for (std::string name; counts >> name >> count;) {
    if (name == "write_bytes:") return count;
  }
  return std::nullopt;
}

std::uint64_t hash_working_mount() {
  struct statx here {};
  ::statx(AT_FDCWD, ".", AT_STATX_DONT_SYNC, 0, &here);  // It must not wait for a file server.
  return hash_of(hash_text(boot_id()), here.stx_dev_major, here.stx_dev_minor);
}

}  // namespace

OwnCache::OwnCache(Job& job, Duration patience) : job_(job), patience_(patience) {
  const std::uint64_t own = hash_working_mount();
  std::array<std::uint64_t, 2> extremes{own, ~own};
  job.world().allreduce(extremes, Reduction::max);
  is_shared_ = extremes[0] == ~extremes[1];
}

void OwnCache::sync(const Fields& folders) {
  if (is_shared_ || !has_ended()) return;
  const std::optional<std::uint64_t> written = count_written_bytes();
  if (written && written == synced_bytes_) return;
  synced_bytes_ = written;
  sync_ = begin_aside([files = files_, folders] {
    files->sync({folders.begin(), folders.end()}, "", disk::ClosedFiles::Reach::own_cache);
  });
  for (Duration waited{}; !has_ended() && waited < patience_; waited += kTick) {
    job_.check();
    sync_.wait_for(kTick);
  }
}

bool OwnCache::has_ended() try {
  if (!sync_.valid()) return true;
  if (sync_.wait_for(Duration()) != std::future_status::ready) return false;
  sync_.get();
  return true;
} catch (const disk::DiskError&) {
  synced_bytes_.reset();  // The node's writer meets the same, and tells of it.
  return true;
} catch (const disk::LostOutput& loss) {
  job_.abort(loss.what());
  job_.check();
  return true;
}

}  // namespace landfall
