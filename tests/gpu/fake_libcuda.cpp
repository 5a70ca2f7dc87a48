// Answers as NVIDIA's driver would about the one range that a test has declared.
#include <cstddef>
#include <cstdint>

namespace {

constexpr int kMemoryTypeAttribute = 2;
constexpr int kIsManagedAttribute = 8;

struct Range {
  std::uintptr_t first;
  std::size_t bytes;
  unsigned type;
  bool is_managed;
} declared;

}  // namespace

extern "C" void declare_range(void* first, std::size_t bytes, unsigned type, bool is_managed) {
  declared = {reinterpret_cast<std::uintptr_t>(first), bytes, type, is_managed};
}

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int cuPointerGetAttributes(unsigned count, const int* names, unsigned** values,
                                      std::uintptr_t address) {
  const Range range = address - declared.first < declared.bytes ? declared : Range{};
  for (unsigned i = 0; i < count; ++i) {
    if (names[i] == kMemoryTypeAttribute) *values[i] = range.type;
    if (names[i] == kIsManagedAttribute) *values[i] = range.is_managed ? 1 : 0;
  }
  return 0;
}
