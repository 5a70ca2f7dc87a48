#pragma once

#include <dlfcn.h>
#include <sys/mman.h>

#include <cstddef>
#include <span>

/// Memory that the stand-in for NVIDIA's driver takes for its own. There is one at a time.
class GpuMemory {
 public:
  enum class Kind {
    device,           ///< Any access is a SIGSEGV.
    readable_device,  ///< So that any MPI can pass for one that knows CUDA.
    pinned,
    managed,
  };

  GpuMemory(Kind kind, std::size_t bytes)
      : first_(mmap(nullptr, bytes, kind == Kind::device ? PROT_NONE : PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
        bytes_(bytes) {
    declare_(first_, bytes, kind == Kind::pinned ? 1 : 2, kind == Kind::managed);
  }
  GpuMemory(const GpuMemory&) = delete;
  GpuMemory& operator=(const GpuMemory&) = delete;
  ~GpuMemory() {
    declare_(nullptr, 0, 0, false);
    munmap(first_, bytes_);
  }

  template <class T>
  std::span<T> as() const {
    return {static_cast<T*>(first_), bytes_ / sizeof(T)};
  }

 private:
  using Declare = void (*)(void* first, std::size_t bytes, unsigned type, bool is_managed);

  Declare declare_ =
      reinterpret_cast<Declare>(dlsym(dlopen(FAKE_LIBCUDA, RTLD_NOW), "declare_range"));
  void* first_;
  std::size_t bytes_;
};
