#include "base/mapping.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifdef __SANITIZE_THREAD__
extern "C" void AnnotateBenignRaceSized(const char* file, int line, const volatile void* address,
                                        std::size_t bytes, const char* reason);
#endif

namespace landfall {
namespace {

std::span<std::byte> mapped(void* start, std::size_t bytes) {
  if (start != MAP_FAILED) return {static_cast<std::byte*>(start), bytes};
  const std::string reason = std::generic_category().message(errno);
  throw Error(Code::out_of_memory,
              fmt::format("cannot map {} MiB of shared memory: {}{}", divide_up(bytes, 1 << 20),
                          reason, address_limit_hint()));
}

void unmap(std::span<std::byte> bytes) {
  if (!bytes.empty()) munmap(bytes.data(), bytes.size());
}

}  // namespace

std::uint64_t soft_limit(int resource) {
  rlimit limit{};
  checked(getrlimit(resource, &limit), "read a resource limit");
  return limit.rlim_cur;
}

std::string address_limit_hint() {
  const std::uint64_t limit = soft_limit(RLIMIT_AS);
  return limit == RLIM_INFINITY ? "" : fmt::format("; raise ulimit -v, which is {}", limit >> 10);
}

Fd make_memory_file(const char* label, std::uint64_t bytes) {
  // Linux would answer with a signal that kills.
  if (bytes > soft_limit(RLIMIT_FSIZE)) {
    throw Error(Code::startup,
                fmt::format("cannot create {} bytes of shared memory, which counts as a file: "
                            "raise ulimit -f",
                            bytes));
  }
  Fd file(checked(memfd_create(label, MFD_CLOEXEC), "create shared memory"));
  checked(ftruncate(file.get(), static_cast<off_t>(bytes)), "size shared memory");
  return file;
}

std::uint64_t size_of_file(const Fd& file) {
  return checked(lseek(file.get(), 0, SEEK_END), "size shared memory");
}

Mapping::Mapping(const Fd& file, const Extent& part, int access, std::size_t alignment) {
  void* at = nullptr;
  if (alignment != 0) {
    const std::size_t size = round_up(part.bytes, getpagesize());
    const std::span room =
        mapped(mmap(nullptr, size + alignment, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
               size + alignment);
    const std::size_t gap = -reinterpret_cast<std::uintptr_t>(room.data()) % alignment;
    unmap(room.first(gap));
    unmap(room.subspan(gap + size));
    at = &room[gap];
  }
  bytes_ = mapped(mmap(at, part.bytes, access, MAP_SHARED | (at == nullptr ? 0 : MAP_FIXED),
                       file.get(), static_cast<off_t>(part.offset)),
                  part.bytes);
  madvise(bytes_.data(), bytes_.size(), MADV_DONTDUMP);
}

Mapping::~Mapping() { unmap(bytes_); }

void Mapping::show_to_debuggers(const Extent& part) const {
  madvise(&bytes_[part.offset], part.bytes, MADV_DODUMP);
}

void Mapping::allow_races() const {
#ifdef __SANITIZE_THREAD__
  AnnotateBenignRaceSized(__FILE__, __LINE__, bytes_.data(), bytes_.size(), "ordered from outside");
#endif
}

Mapping Mapping::map_further(const Extent& part) {
  // Growing a mapping takes no descriptor. What lies between the two is then cut out.
  const std::size_t size = part.offset + part.bytes;
  const std::span all = mapped(mremap(bytes_.data(), bytes_.size(), size, MREMAP_MAYMOVE), size);
  bytes_ = all.first(bytes_.size());
  unmap(all.first(part.offset).subspan(bytes_.size()));
  return Mapping(all.subspan(part.offset));
}

bool Mapping::move_to(std::byte* address) {
  // Moving would replace whatever lies there, so the place is claimed first.
  const std::size_t size = bytes_.size();
  void* const claimed = mmap(address, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (claimed == MAP_FAILED) return false;
  if (claimed != address) {
    munmap(claimed, size);
    return false;
  }
  // Not through libc, whose mremap UCX replaces with one that drops the new address.
  const long moved =
      syscall(SYS_mremap, bytes_.data(), size, size, MREMAP_MAYMOVE | MREMAP_FIXED, address);
  bytes_ = mapped(reinterpret_cast<void*>(moved), size);
  return true;
}

}  // namespace landfall
