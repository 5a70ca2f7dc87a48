// Atomics.
#include <bit>
#include <cstdint>
#include <type_traits>

#include "symmetric.hpp"
#include "teams.hpp"

namespace landfall::shmem {
namespace {

template <class T>
using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;

/// An atomic on a word of type T.
template <class T>
class Update {
 public:
  Update(const Target& target, Atomic operation, const T* word, std::type_identity_t<T> operand,
         std::type_identity_t<T> expected = {})
      : target_(target),
        operation_(operation),
        word_(word),
        operand_(std::bit_cast<Bits<T>>(operand)),
        expected_(std::bit_cast<Bits<T>>(expected)) {}

  /// Does not wait.
  void post() const { run(false); }
  T fetch() const { return std::bit_cast<T>(static_cast<Bits<T>>(run(true))); }
  /// The old value is there after a quiet.
  void start_fetch(T* old) const {
    guarded(target_.call, [&] {
      const int rank = target_.world_rank();
      job().start_atomic(operation_, word_at(rank), sizeof(T), operand_, expected_, rank, old);
    });
  }

 private:
  void* word_at(int rank) const {
    return symmetric_words("the atomic's word", word_, sizeof(T), rank);
  }
  std::uint64_t run(bool fetch) const {
    return guarded(target_.call, [&] {
      const int rank = target_.world_rank();
      return job().atomic(operation_, word_at(rank), sizeof(T), operand_, expected_, rank, fetch);
    });
  }

  const Target& target_;
  Atomic operation_;
  const T* word_;
  std::uint64_t operand_;
  std::uint64_t expected_;
};

/// An atomic read. A constant needs no atomic, and would not take one.
template <class T>
struct Read {
  const Target& target;
  const T* word;

  T fetch() const { return is_here() ? *word : Update(target, Atomic::add, word, 0).fetch(); }
  void start_fetch(T* old) const {
    if (!is_here()) return Update(target, Atomic::add, word, 0).start_fetch(old);
    *old = *word;
  }
  bool is_here() const {
    return guarded(target.call,
                   [&] { return is_same_constant(word, sizeof(T), target.world_rank()); });
  }
};

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global
using enum landfall::Atomic;

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types

#define DEFINE_FETCHING(T, NAME, ATOMIC, ...)                    \
  DEFINE_WITH_CTX(T, NAME, return (ATOMIC).fetch(), __VA_ARGS__) \
  DEFINE_WITH_CTX(void, NAME##_nbi, (ATOMIC).start_fetch(fetch), T* fetch, __VA_ARGS__)

#define DEFINE_STANDARD(T, N, A)                                                                   \
  DEFINE_WITH_CTX(void, N##_atomic_add, Update(target, add, dest, value).post(), T* dest, T value, \
                  int pe)                                                                          \
  DEFINE_WITH_CTX(void, N##_atomic_inc, Update(target, add, dest, 1).post(), T* dest, int pe)      \
  DEFINE_FETCHING(T, N##_atomic_fetch_add, Update(target, add, dest, value), T* dest, T value,     \
                  int pe)                                                                          \
  DEFINE_FETCHING(T, N##_atomic_fetch_inc, Update(target, add, dest, 1), T* dest, int pe)          \
  DEFINE_FETCHING(T, N##_atomic_compare_swap, Update(target, compare_swap, dest, value, cond),     \
                  T* dest, T cond, T value, int pe)

#define DEFINE_EXTENDED(T, N, A)                                                           \
  DEFINE_WITH_CTX(void, N##_atomic_set, Update(target, swap, dest, value).post(), T* dest, \
                  T value, int pe)                                                         \
  DEFINE_FETCHING(T, N##_atomic_fetch, (Read<T>{target, source}), const T* source, int pe) \
  DEFINE_FETCHING(T, N##_atomic_swap, Update(target, swap, dest, value), T* dest, T value, int pe)

#define DEFINE_BITWISE(T, N, OP)                                                                   \
  DEFINE_WITH_CTX(void, N##_atomic##OP, Update(target, bit##OP, dest, value).post(), T* dest,      \
                  T value, int pe)                                                                 \
  DEFINE_FETCHING(T, N##_atomic_fetch##OP, Update(target, bit##OP, dest, value), T* dest, T value, \
                  int pe)

#define DEFINE_OLD_STANDARD(T, N, A)                                                        \
  void shmem##N##_add(T* dest, T value, int pe) { shmem##N##_atomic_add(dest, value, pe); } \
  void shmem##N##_inc(T* dest, int pe) { shmem##N##_atomic_inc(dest, pe); }                 \
  T shmem##N##_fadd(T* dest, T value, int pe) {                                             \
    return shmem##N##_atomic_fetch_add(dest, value, pe);                                    \
  }                                                                                         \
  T shmem##N##_finc(T* dest, int pe) { return shmem##N##_atomic_fetch_inc(dest, pe); }      \
  T shmem##N##_cswap(T* dest, T cond, T value, int pe) {                                    \
    return shmem##N##_atomic_compare_swap(dest, cond, value, pe);                           \
  }

#define DEFINE_OLD_EXTENDED(T, N, A)                                                          \
  void shmem##N##_set(T* dest, T value, int pe) { shmem##N##_atomic_set(dest, value, pe); }   \
  T shmem##N##_fetch(const T* source, int pe) { return shmem##N##_atomic_fetch(source, pe); } \
  T shmem##N##_swap(T* dest, T value, int pe) { return shmem##N##_atomic_swap(dest, value, pe); }

// NOLINTEND(bugprone-macro-parentheses)

LF_SHMEM_AMO(DEFINE_STANDARD, )
LF_SHMEM_EXTENDED_AMO(DEFINE_EXTENDED, )
LF_SHMEM_BITWISE_AMO(DEFINE_BITWISE, _and)
LF_SHMEM_BITWISE_AMO(DEFINE_BITWISE, _or)
LF_SHMEM_BITWISE_AMO(DEFINE_BITWISE, _xor)
LF_SHMEM_SIGNED(DEFINE_OLD_STANDARD, )
LF_SHMEM_OLD_EXTENDED_AMO(DEFINE_OLD_EXTENDED, )

DEFINE_WITH_CTX(void, _signal_add, Update(target, add, sig_addr, signal).post(), uint64_t* sig_addr,
                uint64_t signal, int pe)
DEFINE_WITH_CTX(void, _signal_set, Update(target, swap, sig_addr, signal).post(),
                uint64_t* sig_addr, uint64_t signal, int pe)

long shmem_swap(long* dest, long value, int pe) { return shmem_long_atomic_swap(dest, value, pe); }
