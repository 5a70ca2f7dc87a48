#pragma once

#include "checkpoint/disk/scribe.hpp"

namespace landfall::disk {

/// What a node's ranks have asked for. Checkpoints are known by their sequence.
struct Orders {
  /// All nodes write this one, and keep it in memory until they have. A slow disk skips
  /// checkpoints, and nodes that chose for themselves might never finish the same one.
  std::uint64_t target = 0;
  std::uint64_t confirmed = 0;
  bool is_closing = false;  ///< A rank has ended, so the job has.
  /// Those that all ranks of the node have handed over.
  std::map<std::uint64_t, std::shared_ptr<const Snapshot>> held;
  /// At the end. It is zero unless node 0's disk had yet to answer at the last checkpoint.
  Duration wait_for_claim{};
  bool is_unshared = false;  ///< On node 0. Another node has not seen the claim.

  bool wants(std::uint64_t sequence) const {
    return sequence >= confirmed || (sequence == target && !is_closing);
  }
};

/// The target once every node has dealt with all up to `done`. 0 stands for the next checkpoint.
constexpr std::uint64_t next_target(std::uint64_t target, std::uint64_t confirmed,
                                    std::uint64_t done) {
  if (done >= confirmed) return 0;
  return done >= target ? confirmed : target;
}

struct DrainStatus {
  std::uint64_t done = 0;  ///< The newest whose part this node has written, or failed to.
  bool has_claim = false;  ///< It has made or seen the job's claim.
  std::string loss{};      ///< What LostOutput has said. The run must then end, and not restart.
  // Only node 0's count.
  std::uint64_t sealed = 0;  ///< The newest of this Job's that is on disk.
  std::optional<std::uint64_t> step_on_disk{};

  bool operator==(const DrainStatus&) const = default;
};

class DrainHost {
 public:
  virtual ~DrainHost() = default;
  virtual Orders orders() = 0;
  /// orders() may lag behind what the ranks have sent.
  virtual void await_sent_orders() {}
  virtual void show(const DrainStatus& status) = 0;
  virtual void say(const std::string& line) = 0;
};

}  // namespace landfall::disk
