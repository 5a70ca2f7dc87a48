// OpenSHMEM counts the executable's global and static variables as symmetric, but the engine
// reaches only the heap. So their pages move into a heap allocation, which is then mapped a second
// time at their old address. The program keeps its addresses, and one-sided calls use the heap's.
#pragma once

#include <cstddef>
#include <span>

#include "threads.hpp"

namespace landfall::shmem {

/// How much of the heap the variables take.
std::size_t static_bytes();

/// Collective. The variables stay private if some PE's threads cannot be held during the move.
void share_statics(OtherThreads& threads);
/// Lets go of a job that is over. The variables keep their values.
void unshare_statics();

/// Whether they are mapped from the heap of this job or an earlier one.
bool variables_are_shared();
/// Whether they were copied into anonymous memory for this process or an ancestor, as it was
/// forked.
bool variables_are_a_snapshot();
/// For a forked child, once it has its own.
void forget_shared_variables();
/// Onto zeros. `from` begins `position` bytes into the variables. Skips their file's holes, which
/// reading fills.
void copy_variables(std::byte* to, const Segment& from, std::size_t position);
/// Gives variables their first values back, after MADV_DONTNEED. `position` is as above. False if
/// it could not. It takes no lock and allocates nothing, since an allocator may be the caller.
bool reset_variables(const Segment& pages, std::size_t position);

/// The heap's address for symmetric bytes, or null if they are not symmetric.
void* find_symmetric(const volatile void* address, std::size_t bytes);

/// The bytes as the library knows them: in the heap if they are symmetric. It copies other memory,
/// and a copy would miss puts that are under way.
template <class Byte>
std::span<Byte> in_heap_if_symmetric(std::span<Byte> bytes) {
  void* found = find_symmetric(bytes.data(), bytes.size());
  return found != nullptr ? std::span(static_cast<Byte*>(found), bytes.size()) : bytes;
}

/// As find_symmetric, but throws an error that names `argument` and the reason unless PE `pe` has
/// the same bytes.
void* symmetric(const char* argument, const volatile void* address, std::size_t bytes, int pe);

/// As symmetric, and the words must be aligned.
void* symmetric_words(const char* argument, const volatile void* address, std::size_t word_bytes,
                      int pe, std::size_t count = 1);

}  // namespace landfall::shmem
