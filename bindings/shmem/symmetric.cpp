#include "symmetric.hpp"

#include <array>
#include <cstdint>
#include <vector>

#include "executable.hpp"
#include "protection.hpp"

namespace landfall::shmem {
namespace {

/// By PE. Never destroyed, since exit handlers may still make calls.
std::vector<std::uint64_t>& executables() {
  static auto* const instance = new std::vector<std::uint64_t>;
  return *instance;
}

}  // namespace

void expose_variables() {
  std::vector<std::span<std::byte>> ranges;
  for (const Extent& range : variables())
    ranges.emplace_back(reinterpret_cast<std::byte*>(range.offset), range.bytes);
  order_mprotect_with_peers();
  detail::Exposure::expose(job(), ranges);
  executables().resize(job().size());
  job().world().allgather(std::array{executable_identity()}, executables());
}

bool runs_this_executable(int pe) { return executables()[pe] == executable_identity(); }

bool is_same_constant(const void* address, std::size_t bytes, int pe) {
  return is_constant(address, bytes) && runs_this_executable(pe);
}

bool is_symmetric(const void* address, std::size_t bytes, int pe) {
  if (!is_variable(address, bytes)) return job().is_symmetric(address, bytes);
  return runs_this_executable(pe);
}

void* symmetric(const char* argument, const volatile void* address, std::size_t bytes, int pe) {
  void* place = const_cast<void*>(address);
  if (is_symmetric(place, bytes, pe)) return place;
  if (is_variable(place, bytes) && !runs_this_executable(pe)) {
    refuse("{} is a static variable, but PE {} runs another executable: use shmem_malloc", argument,
           pe);
  }
  if (is_constant(place, bytes)) {
    refuse("{} is a constant, which can only be read, and only from a PE of the same executable",
           argument);
  }
  refuse(
      "{} ({} bytes at {}) is not symmetric: it must lie within one block from shmem_malloc, or "
      "within the executable's writable static variables",
      argument, bytes, place);
}

void* symmetric_words(const char* argument, const volatile void* address, std::size_t word_bytes,
                      int pe, std::size_t count) {
  if (reinterpret_cast<std::uintptr_t>(address) % word_bytes != 0) {
    refuse("{} is not aligned to {} bytes", argument, word_bytes);
  }
  return symmetric(argument, address, checked_product(count, word_bytes), pe);
}

}  // namespace landfall::shmem
