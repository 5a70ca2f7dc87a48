#pragma once

#include "shm/bell.hpp"
#include "shm/ring.hpp"
#include "shm/slot.hpp"

namespace landfall {

inline constexpr std::size_t kSlots = 1024;
inline constexpr std::size_t kCells = 1024;
inline constexpr std::size_t kStagingBuffers = 384;
inline constexpr std::size_t kStagingBytes = 8192;

/// The payload of a get or an atomic.
struct Operands {
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  std::uint32_t bytes = 0;  ///< To read, or the width of the word.
  Atomic operation = {};
  std::uint8_t fetches = 0;
  std::uint16_t unused = 0;
};

enum class Action : std::uint8_t { put, get, atomic };

/// One piece of a one-sided operation. It belongs to the lane until that reports it complete.
struct alignas(kCacheLine) WorkRequest {
  static constexpr std::size_t kInlineBytes = 64;

  Operands request;  ///< For a put, only `bytes` counts.
  std::uint64_t offset;
  std::int32_t target;
  std::uint16_t buffer;  ///< Holds the data if it does not fit in `small`.
  Action action;
  bool ordered;  ///< It follows a fence, or is a signal.
  std::array<std::byte, kInlineBytes> small;
};

/// Hands a cell to the lane or, with a ticket, starts the step in a slot.
struct Command {
  std::uint64_t ticket;
  std::uint32_t index;
};

struct Vote {
  std::uint16_t slot;
  Phase phase;
};

enum class RankState : std::uint32_t { running, leaving, aborted };

using Text = std::array<char, 400>;

/// All that one rank shares with its engine, apart from its memory. All zeroes is a fresh queues.
struct RankQueues {
  Bell caller_bell;                                         ///< Wakes the program's threads.
  Bell library_bell;                                        ///< Wakes the library's own thread.
  alignas(kCacheLine) std::atomic<std::uint32_t> watchers;  ///< Threads in wait_until.
  alignas(kCacheLine) std::atomic<std::uint64_t> beat;
  std::atomic<RankState> state;
  Text abort_reason;

  Ring<Vote, 2 * kSlots> votes;
  Ring<Command, 2 * kCells> commands;
  Ring<std::uint16_t, kCells> completions;
  std::atomic<std::size_t> slots_used;  ///< Those beyond have never been touched.
  std::array<Slot, kSlots> slots;
  std::array<WorkRequest, kCells> cells;
  alignas(4096) std::array<std::array<std::byte, kStagingBytes>, kStagingBuffers> staging;

  std::byte* data_of(WorkRequest& cell) {
    return cell.request.bytes <= WorkRequest::kInlineBytes ? cell.small.data()
                                                           : staging[cell.buffer].data();
  }
};

}  // namespace landfall
