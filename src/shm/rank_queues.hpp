#pragma once

#include "landfall/types.hpp"
#include "shm/bell.hpp"
#include "shm/counts.hpp"
#include "shm/job_map.hpp"
#include "shm/ring.hpp"

namespace landfall {

inline constexpr std::size_t kSlotBuckets = 256;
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

/// What a node's leader tells its engine, for the failure agreement.
using VoteLog = Ring<std::byte, 128 << 10>;

enum class RankState : std::uint32_t { running, leaving, aborted };

using Text = std::array<char, 400>;

/// For how long a peer has not answered a rank, less the time for which that rank did not run.
struct alignas(8) PathSilence {
  std::uint32_t milliseconds = 0;
  std::int32_t peer = 0;

  void keep_longer(Duration length, int other) {
    const auto count = static_cast<std::uint32_t>(length / std::chrono::milliseconds(1));
    if (count > milliseconds) *this = {count, other};
  }
  Duration length() const { return std::chrono::milliseconds(milliseconds); }
};

/// All that one rank shares with its engine and its neighbours, apart from its memory. All zeroes
/// is a fresh queues.
struct RankQueues {
  Bell caller_bell;  ///< Wakes the threads that wait or make progress.
  alignas(kCacheLine) std::atomic<std::uint32_t> watchers;  ///< Threads in wait_until.
  alignas(kCacheLine) std::atomic<std::uint64_t> beat;
  std::atomic<RankState> state;
  Text abort_reason;

  std::atomic<PathSilence> longest_silence;
  Counts counts;
  /// The offset of the first Slot for each remainder of a context, or 0.
  std::array<std::atomic<std::uint64_t>, kSlotBuckets> slot_buckets;

  Ring<std::uint16_t, kCells> commands;
  Ring<std::uint16_t, kCells> completions;
  std::array<WorkRequest, kCells> cells;
  alignas(4096) std::array<std::array<std::byte, kStagingBytes>, kStagingBuffers> staging;
  VoteLog vote_log;

  std::byte* data_of(WorkRequest& cell) {
    return cell.request.bytes <= WorkRequest::kInlineBytes ? cell.small.data()
                                                           : staging[cell.buffer].data();
  }
};

}  // namespace landfall
