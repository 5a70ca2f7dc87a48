#pragma once

#include <cstdint>

#include "landfall/types.hpp"

namespace landfall {

// The words in which ranks, lanes and transports all describe an access to another rank's memory.

enum class Opcode : std::uint8_t { write, read, atomic };

/// How an access relates to its sender's earlier ones on the same target.
enum class Order : std::uint8_t {
  any,
  fence,    ///< It takes effect after all of them.
  ordered,  ///< It takes effect after those that came before the last fence.
};

/// What an atomic does to its word.
struct Operands {
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  std::uint32_t bytes = 0;  ///< The width of the word.
  Atomic operation = {};
  std::uint8_t fetches = 0;
  std::uint16_t unused = 0;
};

/// Offsets from here on name ordinary memory that a rank has exposed.
inline constexpr std::uint64_t kFirstExposedOffset = std::uint64_t{1} << 62;
constexpr bool is_errand(std::uint64_t offset) { return offset >= kFirstExposedOffset; }

/// An access to exposed memory. Its target carries it out, some time after it has arrived.
struct Errand {
  static constexpr std::uint64_t kMostBytes = 8192;

  Opcode opcode = Opcode::write;
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  Operands operands = {};
};

}  // namespace landfall
