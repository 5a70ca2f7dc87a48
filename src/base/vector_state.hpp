#pragma once

namespace landfall {

/// Lives around a call of ISA-L, and then clears the upper halves of the vector registers.
///
/// ISA-L 2.30 leaves them in use. All SSE code of the thread then runs at as little as half its
/// speed, the program's own too. See journal/outside-programs.md.
class VectorStateGuard {
 public:
  VectorStateGuard() = default;
  VectorStateGuard(const VectorStateGuard&) = delete;
  VectorStateGuard& operator=(const VectorStateGuard&) = delete;
#ifdef __x86_64__
  ~VectorStateGuard() {
    if (__builtin_cpu_supports("avx")) clear();
  }

 private:
  [[gnu::target("avx")]] static void clear() { __builtin_ia32_vzeroupper(); }
#endif
};

}  // namespace landfall
