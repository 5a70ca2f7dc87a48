// Which memory is symmetric: blocks of the heap, and the executable's writable variables. Those
// stay where the loader has put them, and a thread of the PE serves them.
#pragma once

#include <cstddef>

#include "runtime.hpp"

namespace landfall::detail {

/// The private calls of Job that serve this binding.
struct Exposure {
  static void expose(Job& job, std::span<const std::span<std::byte>> ranges) { job.expose(ranges); }
  /// The condition reads only symmetric words, so a deadlock in it can be found.
  static void wait_until(Job& job, const std::function<bool()>& condition) {
    job.watch(condition, true);
  }
};

}  // namespace landfall::detail

namespace landfall::shmem {

/// Collective. Opens the variables to one-sided calls, and learns whose are open to this PE.
void expose_variables();

bool runs_this_executable(int pe);
/// Whether reading the bytes here gives what `pe` has.
bool is_same_constant(const void* address, std::size_t bytes, int pe);
/// Whether one-sided calls reach the same bytes on `pe`.
bool is_symmetric(const void* address, std::size_t bytes, int pe);

/// Returns `address`. Unless is_symmetric(), throws an error that names `argument` and the reason.
void* symmetric(const char* argument, const volatile void* address, std::size_t bytes, int pe);

/// As symmetric, and the words must be aligned.
void* symmetric_words(const char* argument, const volatile void* address, std::size_t word_bytes,
                      int pe, std::size_t count = 1);

/// Reads a symmetric word of this PE.
template <class T>
T load_word(const volatile T* word) {
  return __atomic_load_n(word, __ATOMIC_ACQUIRE);
}

/// Returns the value that met the comparison.
template <class T>
T await_word(const T* word, Compare compare, std::type_identity_t<T> value) {
  T seen{};
  detail::Exposure::wait_until(job(),
                               [&] { return holds(seen = load_word(word), compare, value); });
  return seen;
}

}  // namespace landfall::shmem
