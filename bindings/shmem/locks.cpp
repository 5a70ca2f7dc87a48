// Queue locks after Mellor-Crummey and Scott: first come, first served, and each PE waits on its
// own memory. PEs are stored plus one, so that zero means none.
#include <atomic>
#include <cstdint>

#include "runtime.hpp"
#include "shmem.h"
#include "symmetric.hpp"

namespace landfall::shmem {
namespace {

constexpr int kHome = 0;
constexpr std::uint32_t kQueued = 1U << 31;  ///< From before it joins the queue until it leaves.
constexpr std::uint32_t kGranted = 1U << 30;

/// The two halves of the program's long.
///
/// A PE's own atomics on a static variable are not atomic against its engine's. So it stores to
/// `state` only while it is outside the queue, when no other PE does.
struct Lock {
  std::uint32_t tail;  ///< On kHome: the last PE in the queue.
  std::uint32_t
      state;  ///< On each PE: kQueued, kGranted by the PE before, and the PE that is next.
};
static_assert(sizeof(Lock) == sizeof(long));

Lock& lock_at(volatile long* address) {
  symmetric_words("lock", address, sizeof(Lock), job().rank());
  return *static_cast<Lock*>(symmetric_words("lock", address, sizeof(Lock), kHome));
}

std::uint32_t me() { return static_cast<std::uint32_t>(job().rank()) + 1; }
int rank_of(std::uint32_t stored) { return static_cast<int>(stored) - 1; }
std::uint32_t next_of(Lock& lock) { return load_word(&lock.state) % kGranted; }

/// False if this PE is queued already.
bool mark_as_queued(Lock& lock) {
  std::uint32_t idle = 0;
  return std::atomic_ref(lock.state).compare_exchange_strong(idle, kQueued);
}

void acquire(Lock& lock) {
  if (!mark_as_queued(lock)) refuse("this PE holds the lock already");
  const std::uint32_t before = job().atomic_swap(&lock.tail, me(), kHome);
  if (before == 0) return;
  job().atomic_add(&lock.state, me(), rank_of(before));
  await_word(&lock.state, Compare::at_least, kQueued + kGranted);
}

bool try_acquire(Lock& lock) {
  if (!mark_as_queued(lock)) {
    job().check();  // Programs try in a loop, which must end with the job.
    return false;
  }
  if (job().atomic_compare_swap(&lock.tail, 0, me(), kHome) == 0) return true;
  std::atomic_ref(lock.state) = 0;
  return false;
}

void release(Lock& lock) {
  if (load_word(&lock.state) < kQueued) refuse("this PE does not hold the lock");
  job().flush_all();
  const bool last =
      next_of(lock) == 0 && job().atomic_compare_swap(&lock.tail, me(), 0, kHome) == me();
  if (!last) detail::Exposure::wait_until(job(), [&] { return next_of(lock) != 0; });
  const std::uint32_t next = next_of(lock);
  std::atomic_ref(lock.state) = 0;
  if (next != 0) job().atomic_add(&lock.state, kGranted, rank_of(next));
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
