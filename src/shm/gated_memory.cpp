#include "shm/gated_memory.hpp"

#include <climits>

namespace landfall {
namespace {

/// The gate takes one.
constexpr std::size_t kMostStretches = IOV_MAX - 1;

void append(std::vector<iovec>& parts, void* start, std::size_t bytes) {
  iovec& last = parts.back();
  if (parts.size() > 1 && static_cast<std::byte*>(last.iov_base) + last.iov_len == start) {
    last.iov_len += bytes;
  } else {
    parts.push_back({start, bytes});
  }
}

}  // namespace

GatedMemory::Outcome GatedMemory::copy(std::span<const Stretch> stretches, bool writes) {
  while (!stretches.empty() && !is_refused_) {
    const std::span part = stretches.first(std::min(stretches.size(), kMostStretches));
    std::optional<std::uint64_t> copied = copy_through_gate(part, writes);
    is_refused_ = !copied;
    if (is_refused_) break;
    for (const auto& [address, local] : part) {
      if (*copied < local.size()) return ProcessMemory::Fault{address + *copied, EFAULT};
      *copied -= local.size();
    }
    stretches = stretches.subspan(part.size());
  }
  for (const auto& [address, local] : stretches) {
    if (Outcome fault = writes ? memory_.write(address, local) : memory_.read(address, local))
      return fault;
  }
  return std::nullopt;
}

/// How many bytes it has copied, or nothing if it did not pass the gate.
std::optional<std::uint64_t> GatedMemory::copy_through_gate(std::span<const Stretch> stretches,
                                                            bool writes) {
  static const bool fd = getenv("XFD");
  if (fd || key_.address == 0 || memory_.pid() == 0) return std::nullopt;
  std::uint64_t word = writes ? key_.word : ~key_.word;
  local_.assign(1, {&word, sizeof word});
  remote_.assign(1, {reinterpret_cast<void*>(key_.address), sizeof word});
  for (const auto& [address, local] : stretches) {
    append(local_, local.data(), local.size());
    append(remote_, reinterpret_cast<void*>(address), local.size());
  }
  static const bool nogate = getenv("XNOGATE");
  if (nogate) return (writes ? process_vm_writev : process_vm_readv)(
      memory_.pid(), local_.data() + 1, local_.size() - 1, remote_.data() + 1, remote_.size() - 1, 0);
  const ssize_t copied = (writes ? process_vm_writev : process_vm_readv)(
      memory_.pid(), local_.data(), local_.size(), remote_.data(), remote_.size(), 0);
  if (copied < static_cast<ssize_t>(sizeof word) || word != key_.word) return std::nullopt;
  return copied - sizeof word;
}

}  // namespace landfall
