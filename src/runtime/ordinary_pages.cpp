#include "runtime/ordinary_pages.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/fd.hpp"

namespace landfall {
namespace {

constexpr std::uint64_t kLeastLentBytes = 256 << 10;
constexpr std::uint64_t kLeastLentBlock = 4 << 10;
constexpr std::uint64_t kMostCopiedBytes = 4 << 20;

/// How many misses of the cache and the TLB overlap.
constexpr std::uint64_t kPagesAhead = 16;

// Bits of an entry in /proc/self/pagemap.
constexpr std::uint64_t kIsPresent = std::uint64_t{1} << 63;
constexpr std::uint64_t kIsFileOrShared = std::uint64_t{1} << 61;

/// Fails before Linux 5.14. Kernels before 5.10 could give a lane's write to a child that is forked
/// meanwhile, so that is just as well.
bool populate(const Extent& addresses, Use use) {
  const std::uint64_t lead = addresses.offset % getpagesize();
  return madvise(reinterpret_cast<void*>(addresses.offset - lead), lead + addresses.bytes,
                 use == Use::read ? MADV_POPULATE_READ : MADV_POPULATE_WRITE) == 0;
}

}  // namespace

bool is_worth_lending(const Traffic& traffic, Use use) {
  if (const char* e = getenv("XLEND")) return *e == '1' || (*e == 's' && use == Use::read) || (*e == 'r' && use == Use::write);
  return traffic.bytes >= kMostCopiedBytes ||
         (traffic.bytes >= kLeastLentBytes && traffic.bytes >= traffic.blocks * kLeastLentBlock);
}

bool is_plain_memory(const Extent& addresses, Use use) {
  const Fd pagemap(open("/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC));
  const auto is_plain = [&](std::uint64_t address) {
    std::uint64_t entry = 0;
    const auto place = static_cast<off_t>(address / getpagesize() * sizeof entry);
    return populate({address, 1}, use) && pread(pagemap.get(), &entry, sizeof entry, place) > 0 &&
           (entry & (kIsPresent | kIsFileOrShared)) == kIsPresent;
  };
  return is_plain(addresses.offset) && is_plain(addresses.offset + addresses.bytes - 1);
}

/// MADV_POPULATE_WRITE takes several times as long over pages that are there already.
void fault_in_pages(const Extent& addresses, Use use) {
  static const bool notouch = getenv("XNOTOUCH");
  if (notouch) return;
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

}  // namespace landfall
