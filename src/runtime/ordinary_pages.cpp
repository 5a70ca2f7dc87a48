#include "runtime/ordinary_pages.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

namespace landfall {
namespace {

// Below these, a copy that stays in the cache is as fast. See journal/copy-or-lend.md.
constexpr std::uint64_t kLeastLentToLanes = 256 << 10;
constexpr std::uint64_t kLeastBlockForLanes = 2 << 10;
constexpr std::uint64_t kLeastLentToNeighbours = 128 << 10;
constexpr std::uint64_t kLeastBlockForNeighbours = 8 << 10;

/// How many misses of the cache and the TLB overlap.
constexpr std::uint64_t kPagesAhead = 16;

constexpr std::uint64_t kBytesPerSample = 256 << 10;
/// A smaller range is touched sooner than its faults are counted.
constexpr std::uint64_t kLeastSampled = 2 * kBytesPerSample;
/// A step's ranges have up to 4 MiB, so this is enough for 16 GiB.
constexpr std::size_t kMostRemembered = 4096;

long faults_so_far() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

/// Fails before Linux 5.14. Kernels before 5.10 could give a lane's write to a child that is forked
/// meanwhile, so that is just as well.
bool populate(std::uint64_t address, Use use) {
  return madvise(reinterpret_cast<void*>(address - address % getpagesize()), 1,
                 use == Use::read ? MADV_POPULATE_READ : MADV_POPULATE_WRITE) == 0;
}

}  // namespace

bool is_worth_lending(Borrower borrower, const Traffic& traffic) {
  const auto [blocks, bytes] = traffic;
  if (borrower == Borrower::lanes)
    return bytes >= std::max(kLeastLentToLanes, blocks * kLeastBlockForLanes);
  return borrower == Borrower::neighbours &&
         bytes >= std::max(kLeastLentToNeighbours, blocks * kLeastBlockForNeighbours);
}

bool is_plain_memory(const Extent& addresses, Use use) {
  return populate(addresses.offset, use) && populate(addresses.offset + addresses.bytes - 1, use);
}

/// MADV_POPULATE_WRITE takes several times as long over pages that are there already.
void fault_in_pages(const Extent& addresses, Use use) {
  const std::uint64_t page = getpagesize();
  const std::uint64_t end = addresses.offset + addresses.bytes;
  for (std::uint64_t at = addresses.offset; at < end; at = (at | (page - 1)) + 1) {
    __builtin_prefetch(reinterpret_cast<const void*>(at + kPagesAhead * page));
    auto* byte = reinterpret_cast<volatile unsigned char*>(at);
    // A load before the store would first map the zero page, and then split a huge one.
    use == Use::read ? __atomic_load_n(byte, __ATOMIC_RELAXED)
                     : __atomic_fetch_or(byte, 0, __ATOMIC_RELAXED);
  }
}

void TouchedPages::fault_in(const Extent& addresses, Use use) {
  if (addresses.bytes >= kLeastSampled && is_repeat(addresses, use)) {
    const long faults = faults_so_far();
    for (std::uint64_t at = 0; at < addresses.bytes; at += kBytesPerSample)
      fault_in_pages({addresses.offset + at, 1}, use);
    fault_in_pages({addresses.offset + addresses.bytes - 1, 1}, use);
    if (faults_so_far() == faults) return;
  }
  fault_in_pages(addresses, use);
}

bool TouchedPages::is_repeat(const Extent& addresses, Use use) {
  const std::scoped_lock lock(mutex_);
  if (touched_.size() == kMostRemembered) touched_.clear();
  return !touched_.emplace(addresses.offset, addresses.bytes, use).second;
}

}  // namespace landfall
