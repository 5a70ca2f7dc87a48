#pragma once

#include "base/remote_access.hpp"
#include "shm/activity.hpp"
#include "shm/bell.hpp"
#include "shm/block_orders.hpp"
#include "shm/completion_queue.hpp"
#include "shm/copy_request.hpp"
#include "shm/counts.hpp"
#include "shm/errands.hpp"
#include "shm/exposed_memory.hpp"
#include "shm/gate.hpp"
#include "shm/job_map.hpp"
#include "shm/ring.hpp"
#include "shm/row_maps.hpp"

namespace landfall {

inline constexpr std::size_t kSlotBuckets = 4096;
inline constexpr std::size_t kWorkRequests = 1024;
inline constexpr std::size_t kStagingBuffers = 384;
inline constexpr std::size_t kStagingBytes = 8192;
static_assert(kStagingBytes <= Errand::kMostBytes);

/// A one-sided operation, or a piece of a staged one. It belongs to the lane until that reports it
/// complete.
struct alignas(kCacheLine) WorkRequest {
  static constexpr std::size_t kInlineBytes = 64;
  /// Where the bytes lie on this side.
  enum class Storage : std::uint8_t { inlined, staged, in_place };

  Opcode opcode;
  Order order;
  Storage storage;
  bool is_bulk;
  std::int32_t target;
  std::uint64_t offset;
  std::uint64_t bytes;
  std::uint64_t local;  ///< The staging buffer, or the offset in the rank's memory.
  Operands operands;
  alignas(kCacheLine) std::array<std::byte, kInlineBytes> small;
};

/// What a Ballot tells the control thread, for the failure agreement.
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

/// All that one rank shares with its engine and its neighbours, apart from its memory. It starts as
/// all zeroes.
struct RankQueues {
  Bell caller_bell;  ///< Wakes the threads that wait or make progress.
  alignas(kCacheLine) std::atomic<std::uint32_t> watchers;  ///< Threads in wait_until.
  alignas(kCacheLine) std::atomic<std::uint64_t> beat;
  std::atomic<Duration> core_wait;    ///< Of the thread that beats, which stores it first.
  std::atomic<pid_t> beating_thread;  ///< In its own PID namespace.
  std::atomic<Time> ready_at;         ///< When the engine last saw that thread wait for a core.
  std::atomic<RankState> state;
  Text abort_reason;

  std::atomic<PathSilence> longest_silence;
  std::atomic<bool> is_stuck;       ///< It has long done nothing but wait for other ranks.
  std::atomic<Duration> halo_wait;  ///< See Halos::longest_wait.
  Counts counts;
  alignas(kCacheLine) std::atomic<std::uint64_t> slot_moves;  ///< See SlotTable.
  /// The offset of the first Slot for each remainder of a context, or 0.
  std::array<std::atomic<std::uint64_t>, kSlotBuckets> slot_buckets;

  /// The lanes that are writing to its ordinary memory. SIGKILL does not stop such a write.
  alignas(kCacheLine) std::atomic<std::uint32_t> writing_lanes;
  std::atomic<bool> has_memory_fault;
  ExposedMemory exposed;
  alignas(kCacheLine) Gate::Key gate;  ///< Set during start-up, like the next.
  pid_t pid;                           ///< In its own PID namespace.
  std::atomic<bool> is_out_of_reach;   ///< Linux has refused somebody a copy by its pid.
  BlockOrderRing block_orders;
  Ring<std::uint16_t, kWorkRequests> commands;
  CompletionQueue<kWorkRequests> completions;
  std::array<WorkRequest, kWorkRequests> requests;
  alignas(4096) std::array<std::array<std::byte, kStagingBytes>, kStagingBuffers> staging;
  VoteLog vote_log;
  VoteLog tellers_log;  ///< Of the ballots that it has handed to the Teller, which writes it.
  RowMaps row_maps;
  CopyRequest copy_request;
  Errands errands;
  RankActivity activity;

  /// For a request that is not in place.
  std::span<std::byte> data_of(WorkRequest& request) {
    const bool is_staged = request.storage == WorkRequest::Storage::staged;
    return {is_staged ? staging[request.local].data() : request.small.data(), request.bytes};
  }
};

}  // namespace landfall
