#include "rma/errand_runner.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/valgrind.hpp"
#include "landfall/pe.hpp"
#include "rma/ordinary_memory.hpp"
#include "rma/run_atomic.hpp"

namespace landfall {
namespace {

template <class Word>
[[gnu::always_inline]] inline bool move_word(bool writes, std::byte*& place, std::byte*& data,
                                             const std::byte* end) {
  using Shared [[gnu::may_alias]] = volatile Word;
  using Unaligned [[gnu::may_alias, gnu::aligned(1)]] = Word;
  if (reinterpret_cast<std::uintptr_t>(place) % sizeof(Word) != 0 || place + sizeof(Word) > end)
    return false;
  if (writes) {
    *reinterpret_cast<Shared*>(place) = *reinterpret_cast<Unaligned*>(data);
  } else {
    *reinterpret_cast<Unaligned*>(data) = *reinterpret_cast<Shared*>(place);
  }
  place += sizeof(Word);
  data += sizeof(Word);
  return true;
}

/// Touches each aligned word once. The program orders this with its own accesses through other
/// processes, which ThreadSanitizer cannot follow.
__attribute__((no_sanitize("thread", "address"), noinline)) void apply(const Errand& errand,
                                                                       std::byte* place,
                                                                       std::byte* data) {
  if (errand.opcode == Opcode::atomic) {
    const std::uint64_t old = run_atomic(place, errand.operands);
    std::memcpy(data, &old, sizeof old);
    return;
  }
  const bool writes = errand.opcode == Opcode::write;
  const std::byte* end = place + errand.bytes;
  while (move_word<std::uint64_t>(writes, place, data, end) ||
         move_word<std::uint32_t>(writes, place, data, end) ||
         move_word<std::uint16_t>(writes, place, data, end) ||
         move_word<std::uint8_t>(writes, place, data, end))
    continue;
}

/// Whether an access would get no signal. Linux touches a futex as the thread itself would, while
/// madvise and its kin wait for any mmap of the program.
bool is_open(const Extent& addresses, bool writes) {
  constexpr int kChangesNothing = FUTEX_OP(FUTEX_OP_OR, 0, FUTEX_OP_CMP_EQ, -2047);
  const std::uint64_t page = getpagesize();
  const std::uint64_t end = addresses.offset + addresses.bytes;
  std::uint32_t unused = 0;
  for (std::uint64_t at = addresses.offset / 4 * 4; at < end; at = (at | (page - 1)) + 1) {
    VALGRIND_DISABLE_ERROR_REPORTING;  // The word may be padding.
    const long result =
        writes ? syscall(SYS_futex, &unused, FUTEX_WAKE_OP_PRIVATE, 0, 0L, at, kChangesNothing)
               : syscall(SYS_futex, at, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unused, 0);
    VALGRIND_ENABLE_ERROR_REPORTING;
    if (result < 0 && errno == EFAULT) return false;
  }
  return true;
}

/// For a page that the program has protected, and so cannot be changing.
std::optional<ProcessMemory::Fault> apply_by_force(const Errand& errand, std::uint64_t address,
                                                   std::byte* data) {
  const ProcessMemory memory(ProcessMemory::open_own());
  if (!memory) return ProcessMemory::Fault{address, EFAULT};
  if (errand.opcode == Opcode::read) return memory.read(address, {data, errand.bytes});
  if (errand.opcode == Opcode::write) return memory.write(address, {data, errand.bytes});
  std::uint64_t copy = 0;
  const std::span word(reinterpret_cast<std::byte*>(&copy), errand.bytes);
  if (const auto fault = memory.read(address, word)) return fault;
  const std::uint64_t before = copy;
  apply(errand, word.data(), data);
  return copy == before ? std::nullopt : memory.write(address, word);
}

}  // namespace

std::recursive_mutex& detail::pe_protection_mutex() noexcept {
  static std::recursive_mutex mutex;
  return mutex;
}

bool ErrandRunner::run() {
  Errands& errands = queues_.errands;
  bool has_worked = false;
  for (int lane = 0; lane < node_.job.lanes && !has_stopped_; ++lane) {
    Errands::LaneTotals& totals = errands.lanes[lane];
    const std::uint64_t asked = totals.asked.load();
    std::uint64_t next = totals.answered.load();
    if (next == asked) continue;
    for (; next != asked; totals.answered.store(++next)) {
      const std::size_t slot = Errands::slot_of(node_.job, lane, next);
      has_stopped_ = !carry_out(errands.errands[slot], errands.data[slot].data());
      if (has_stopped_) break;
    }
    has_worked = true;
    node_.waker.wake_thread(lane);
  }
  if (has_worked) node_.wake_watchers(local_);
  return has_worked;
}

bool ErrandRunner::carry_out(const Errand& errand, std::byte* data) {
  const std::uint64_t address = queues_.exposed.address_of(errand.offset);
  const bool writes = errand.opcode != Opcode::read;
  const std::scoped_lock keeps_protection(detail::pe_protection_mutex());
  // Before the other lock, so that a slow page does not hold back the rank's error.
  const bool is_plain = is_open({address, errand.bytes}, writes);
  mark_defined({data, errand.bytes});  // An earlier get may have left padding here.
  const std::scoped_lock lock(mutex_);
  if (node_.has_halted()) return false;
  if (is_plain) return apply(errand, reinterpret_cast<std::byte*>(address), data), true;
  const auto fault = apply_by_force(errand, address, data);
  if (fault)
    blame_memory(node_, local_, writes ? "a peer cannot write to" : "a peer cannot read", *fault);
  return !fault;
}

}  // namespace landfall
