#include "environment.hpp"

#include <cctype>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>

#include "refuse.hpp"
#include "shmem.h"

namespace landfall::shmem {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;

/// SHMEM_name, or else its deprecated twin.
const char* variable(const std::string& name) {
  const char* value = std::getenv(("SHMEM_" + name).c_str());
  return value != nullptr ? value : std::getenv(("SMA_" + name).c_str());
}

/// The specification has its own grammar: it rounds up, and ignores what follows the multiplier.
std::uint64_t parse_symmetric_size(std::string_view text) {
  double bytes = -1;
  const char* rest = std::from_chars(text.data(), text.data() + text.size(), bytes).ptr;
  const std::size_t unit = text.find_first_not_of(' ', rest - text.data());
  if (unit != std::string_view::npos) {
    const auto letter = static_cast<char>(std::tolower(static_cast<unsigned char>(text[unit])));
    const std::size_t power = std::string_view("bkmgt").find(letter);
    bytes = power == std::string_view::npos ? -1 : std::ldexp(bytes, 10 * static_cast<int>(power));
  }
  if (std::isnan(bytes) || bytes < 0 || bytes > 0x1p46) {
    refuse("SHMEM_SYMMETRIC_SIZE is \"{}\", not a size up to 64T, such as 512M or 1.5G", text);
  }
  return static_cast<std::uint64_t>(std::ceil(bytes));
}

}  // namespace

std::size_t wanted_heap_bytes() {
  const char* text = variable("SYMMETRIC_SIZE");
  // Rounds up, and leaves at least 1 MiB for the padding between blocks.
  return text == nullptr ? 0 : (parse_symmetric_size(text) / kMiB + 2) * kMiB;
}

void print_requested_information() {
  const bool info = variable("INFO") != nullptr;
  if (!info && variable("VERSION") == nullptr) return;
  fmt::print(stderr, "{}, OpenSHMEM {}.{}\n", SHMEM_VENDOR_STRING, SHMEM_MAJOR_VERSION,
             SHMEM_MINOR_VERSION);
  if (!info) return;
  fmt::print(stderr,
             "SHMEM_SYMMETRIC_SIZE  each PE's heap, such as 512M, unless LANDFALL_HEAP is set\n"
             "SHMEM_VERSION         print the version at start-up\n"
             "SHMEM_INFO            print this text\n"
             "SHMEM_DEBUG           no effect: arguments are always checked\n");
}

}  // namespace landfall::shmem
