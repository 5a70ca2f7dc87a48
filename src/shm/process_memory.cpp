#include "shm/process_memory.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <array>
#include <atomic>

#include "base/seccomp.hpp"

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

/// As many datagrams as a lane reads at once.
constexpr std::size_t kMostStretches = 256;

/// One side of a call by the pid. Its first part is the gate's word.
class Parts {
 public:
  explicit Parts(void* word) { parts_[0] = {word, sizeof Gate::Key::word}; }

  void add(void* start, std::size_t bytes) {
    iovec& last = parts_[count_ - 1];
    if (count_ > 1 && static_cast<std::byte*>(last.iov_base) + last.iov_len == start) {
      last.iov_len += bytes;
    } else {
      parts_[count_++] = {start, bytes};
    }
  }
  const iovec* data() const { return parts_.data(); }
  std::size_t size() const { return count_; }

 private:
  std::array<iovec, 1 + kMostStretches> parts_;
  std::size_t count_ = 1;
};

/// How many bytes it has copied, or nothing if it has not passed the gate.
std::optional<std::size_t> copy_by_pid(pid_t pid, ProcessMemory::Stretches stretches,
                                       const Gate::Key& gate, bool writes) {
  std::uint64_t word = writes ? gate.word : ~gate.word;
  Parts ours(&word);
  Parts theirs(reinterpret_cast<void*>(gate.address));
  for (const auto& [address, local] : stretches) {
    ours.add(local.data(), local.size());
    theirs.add(reinterpret_cast<void*>(address), local.size());
  }
  const ssize_t count = (writes ? process_vm_writev : process_vm_readv)(
      pid, ours.data(), ours.size(), theirs.data(), theirs.size(), 0);
  if (count < static_cast<ssize_t>(sizeof word) || word != gate.word) return std::nullopt;
  return count - sizeof word;
}

}  // namespace

// /proc/self shows no memory once the main thread has ended. This descriptor outlives its thread.
Fd ProcessMemory::open_own() { return Fd(open("/proc/thread-self/mem", O_RDWR | O_CLOEXEC)); }

bool ProcessMemory::survives_calls_by_pid() {
  return survives([] {
    process_vm_readv(getpid(), nullptr, 0, nullptr, 0, 0);
    process_vm_writev(getpid(), nullptr, 0, nullptr, 0, 0);
  });
}

std::optional<ProcessMemory::Fault> ProcessMemory::read(std::uint64_t address,
                                                        std::span<std::byte> into) const {
  return copy_all(pread, file_, address, into);
}

std::optional<ProcessMemory::Fault> ProcessMemory::write(std::uint64_t address, Bytes bytes) const {
  return copy_all(pwrite, file_, address, bytes);
}

std::optional<ProcessMemory::Fault> ProcessMemory::read(Stretches stretches,
                                                        const Gate::Key& gate) const {
  return copy(stretches, gate, false);
}

std::optional<ProcessMemory::Fault> ProcessMemory::write(Stretches stretches,
                                                         const Gate::Key& gate) const {
  return copy(stretches, gate, true);
}

std::optional<ProcessMemory::Fault> ProcessMemory::copy(Stretches stretches, const Gate::Key& gate,
                                                        bool writes) const {
  const std::atomic_ref known_pid(pid_);
  const pid_t pid = gate.address != 0 ? known_pid.load(std::memory_order_relaxed) : 0;
  while (!stretches.empty()) {
    const Stretches some = stretches.first(std::min(stretches.size(), kMostStretches));
    std::optional<std::size_t> count =
        pid != 0 ? copy_by_pid(pid, some, gate, writes) : std::nullopt;
    if (!count) {
      known_pid.store(0, std::memory_order_relaxed);  // Linux may log each refusal.
      return Fault{some.front().address, EPERM};
    }
    for (const auto& [address, local] : some) {
      if (*count < local.size()) return Fault{address + *count, EFAULT};
      *count -= local.size();
    }
    stretches = stretches.subspan(some.size());
  }
  return std::nullopt;
}

}  // namespace landfall
