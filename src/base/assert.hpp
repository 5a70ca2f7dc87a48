#pragma once

#include <cstdio>
#include <cstdlib>

namespace landfall {

[[noreturn]] inline void invariant_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "landfall: bug: %s does not hold at %s:%d\n", condition, file, line);
  std::abort();
}

}  // namespace landfall

/// For the library's own invariants, never for input. On in every build: a crash is an error that
/// the other ranks report, and a wrong block is not.
#define LANDFALL_ASSERT(condition) \
  ((condition) ? void() : ::landfall::invariant_failed(#condition, __FILE__, __LINE__))
