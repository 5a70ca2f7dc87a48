#include "shm/process_memory.hpp"

#include <fcntl.h>

namespace landfall {
namespace {

/// `copy` is pread or pwrite. It stops short at the first bad page, and fails there the next time.
template <class Copy, class Byte>
std::optional<ProcessMemory::Fault> copy_all(Copy copy, const Fd& file, std::uint64_t address,
                                             std::span<Byte> rest) {
  while (!rest.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(copy(file.get(), rest.data(), rest.size(), static_cast<off_t>(address)));
    if (count == 0) return ProcessMemory::Fault{address, ESRCH};
    if (count < 0) return ProcessMemory::Fault{address, errno == EIO ? EFAULT : errno};
    address += count;
    rest = rest.subspan(count);
  }
  return std::nullopt;
}

}  // namespace

// /proc/self shows no memory once the main thread has ended. This descriptor outlives its thread.
Fd ProcessMemory::open_own() { return Fd(open("/proc/thread-self/mem", O_RDWR | O_CLOEXEC)); }

std::optional<ProcessMemory::Fault> ProcessMemory::read(std::uint64_t address,
                                                        std::span<std::byte> into) const {
  return copy_all(pread, file_, address, into);
}

std::optional<ProcessMemory::Fault> ProcessMemory::write(std::uint64_t address, Bytes bytes) const {
  return copy_all(pwrite, file_, address, bytes);
}

}  // namespace landfall
