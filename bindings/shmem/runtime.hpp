#pragma once

#include <fmt/format.h>

#include <cstddef>
#include <exception>
#include <utility>

#include "landfall/landfall.hpp"

namespace landfall::shmem {

bool is_initialized() noexcept;

/// Throws outside shmem_init and shmem_finalize.
Job& job();

/// Prints the cause, ends the job for every PE, and exits. OpenSHMEM has no way to return an error.
[[noreturn]] void stop(const char* call, const std::exception& cause) noexcept;

/// The body of every exported call runs in this.
template <class Body>
auto guarded(const char* call, const Body& body) noexcept {
  try {
    return body();
  } catch (const std::exception& cause) {
    stop(call, cause);
  }
}

template <class... Arguments>
[[noreturn]] void refuse(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(Code::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::size_t checked_product(std::size_t count, std::size_t size) {
  std::size_t product = 0;
  if (__builtin_mul_overflow(count, size, &product) || product > PTRDIFF_MAX) {
    refuse("{} elements of size {} exceed the address space", count, size);
  }
  return product;
}

}  // namespace landfall::shmem
