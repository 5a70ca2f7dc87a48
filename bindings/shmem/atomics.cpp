// Atomics. The _nbi forms are the blocking ones.
#include <bit>
#include <cstdint>
#include <type_traits>

#include "executable.hpp"
#include "statics.hpp"
#include "teams.hpp"

namespace landfall::shmem {
namespace {

template <class T>
using Bits = std::conditional_t<sizeof(T) == 4, std::uint32_t, std::uint64_t>;

std::uint64_t apply(const Target& target, Atomic operation, const void* word, std::size_t bytes,
                    std::uint64_t operand, std::uint64_t expected, bool fetch) {
  return guarded(target.call, [&] {
    const int rank = target.world_rank();
    return job().atomic(operation, symmetric_words("the atomic's word", word, bytes, rank), bytes,
                        operand, expected, rank, fetch);
  });
}

/// Does not wait.
template <class T>
void post(const Target& target, Atomic operation, T* word, std::type_identity_t<T> operand) {
  apply(target, operation, word, sizeof(T), std::bit_cast<Bits<T>>(operand), 0, false);
}

/// Returns the old value.
template <class T>
T fetching(const Target& target, Atomic operation, const T* word, std::type_identity_t<T> operand,
           std::type_identity_t<T> expected = {}) {
  return std::bit_cast<T>(static_cast<Bits<T>>(apply(target, operation, word, sizeof(T),
                                                     std::bit_cast<Bits<T>>(operand),
                                                     std::bit_cast<Bits<T>>(expected), true)));
}

template <class T>
T read_word(const Target& target, const T* word) {
  const bool is_here =
      guarded(target.call, [&] { return is_same_constant(word, sizeof(T), target.world_rank()); });
  return is_here ? *word : fetching(target, Atomic::add, word, 0);
}

}  // namespace
}  // namespace landfall::shmem

using namespace landfall::shmem;  // NOLINT(google-build-using-namespace): C calls are global
using enum landfall::Atomic;

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types

#define DEFINE_FETCHING(T, NAME, OLD_VALUE, ...)          \
  DEFINE_WITH_CTX(T, NAME, return OLD_VALUE, __VA_ARGS__) \
  DEFINE_WITH_CTX(void, NAME##_nbi, *fetch = OLD_VALUE, T * fetch, __VA_ARGS__)

#define DEFINE_STANDARD(T, N, A)                                                                  \
  DEFINE_WITH_CTX(void, N##_atomic_add, post(target, add, dest, value), T* dest, T value, int pe) \
  DEFINE_WITH_CTX(void, N##_atomic_inc, post(target, add, dest, 1), T* dest, int pe)              \
  DEFINE_FETCHING(T, N##_atomic_fetch_add, fetching(target, add, dest, value), T* dest, T value,  \
                  int pe)                                                                         \
  DEFINE_FETCHING(T, N##_atomic_fetch_inc, fetching(target, add, dest, 1), T* dest, int pe)       \
  DEFINE_FETCHING(T, N##_atomic_compare_swap, fetching(target, compare_swap, dest, value, cond),  \
                  T* dest, T cond, T value, int pe)

#define DEFINE_EXTENDED(T, N, A)                                                                   \
  DEFINE_WITH_CTX(void, N##_atomic_set, post(target, swap, dest, value), T* dest, T value, int pe) \
  DEFINE_FETCHING(T, N##_atomic_fetch, read_word(target, source), const T* source, int pe)         \
  DEFINE_FETCHING(T, N##_atomic_swap, fetching(target, swap, dest, value), T* dest, T value, int pe)

#define DEFINE_BITWISE(T, N, OP)                                                              \
  DEFINE_WITH_CTX(void, N##_atomic##OP, post(target, bit##OP, dest, value), T* dest, T value, \
                  int pe)                                                                     \
  DEFINE_FETCHING(T, N##_atomic_fetch##OP, fetching(target, bit##OP, dest, value), T* dest,   \
                  T value, int pe)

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

DEFINE_WITH_CTX(void, _signal_add, post(target, add, sig_addr, signal), uint64_t* sig_addr,
                uint64_t signal, int pe)
DEFINE_WITH_CTX(void, _signal_set, post(target, swap, sig_addr, signal), uint64_t* sig_addr,
                uint64_t signal, int pe)

long shmem_swap(long* dest, long value, int pe) { return shmem_long_atomic_swap(dest, value, pe); }
