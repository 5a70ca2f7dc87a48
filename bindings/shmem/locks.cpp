// Queue locks after Mellor-Crummey and Scott: first come, first served, and each PE waits on its
// own memory. PEs are stored plus one, so that zero means none.
#include <atomic>
#include <cstdint>

#include "runtime.hpp"
#include "shmem.h"
#include "statics.hpp"

namespace landfall::shmem {
namespace {

constexpr int kHome = 0;
constexpr std::uint32_t kHeld = 1U << 31;

/// The two halves of the program's long.
struct Lock {
  std::uint32_t tail;   ///< On kHome: the last PE in the queue.
  std::uint32_t state;  ///< On each PE: kHeld while it has the lock, plus the PE that is next.
};
static_assert(sizeof(Lock) == sizeof(long));

Lock& lock_at(volatile long* address) {
  return *static_cast<Lock*>(symmetric_words("lock", address, sizeof(Lock), kHome));
}

std::uint32_t me() { return static_cast<std::uint32_t>(job().rank()) + 1; }
int rank_of(std::uint32_t stored) { return static_cast<int>(stored) - 1; }
bool is_held(Lock& lock) { return std::atomic_ref(lock.state) >= kHeld; }

void acquire(Lock& lock) {
  if (is_held(lock)) refuse("this PE holds the lock already");
  const std::uint32_t before = job().atomic_swap(&lock.tail, me(), kHome);
  if (before == 0) {
    std::atomic_ref(lock.state) += kHeld;
    return;
  }
  job().atomic_add(&lock.state, me(), rank_of(before));
  job().wait_until(&lock.state, Compare::at_least, kHeld);
}

bool try_acquire(Lock& lock) {
  if (job().atomic_compare_swap(&lock.tail, 0, me(), kHome) != 0) return false;
  std::atomic_ref(lock.state) += kHeld;
  return true;
}

void release(Lock& lock) {
  if (!is_held(lock)) refuse("this PE does not hold the lock");
  job().flush_all();
  const bool last = std::atomic_ref(lock.state) == kHeld &&
                    job().atomic_compare_swap(&lock.tail, me(), 0, kHome) == me();
  const std::uint32_t next =
      last ? 0 : job().wait_until(&lock.state, Compare::greater, kHeld) - kHeld;
  std::atomic_ref(lock.state) = 0;
  if (next != 0) job().atomic_add(&lock.state, kHeld, rank_of(next));
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global

void shmem_set_lock(volatile long* lock) {
  guarded(__func__, [&] { acquire(lock_at(lock)); });
}

int shmem_test_lock(volatile long* lock) {
  return guarded(__func__, [&] { return try_acquire(lock_at(lock)) ? 0 : 1; });
}

void shmem_clear_lock(volatile long* lock) {
  guarded(__func__, [&] { release(lock_at(lock)); });
}
