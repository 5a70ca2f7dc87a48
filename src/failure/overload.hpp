#pragma once

#include <utility>
#include <vector>

#include "base/silence.hpp"
#include "shm/counts.hpp"

namespace landfall {

/// Whether some rank or lane of the job is alive, but far behind in reading its socket. A probe or
/// its answer may then wait there for seconds, which is slowness and no dead link.
class Overload {
 public:
  Overload(std::size_t readers, Time now)
      : readers_(readers, {.read_at = now, .drained_at = now}) {}

  /// Call for each of the node's readers, and then beat().
  void look(std::size_t index, const Counts& counts, Time alive_at, Time now) {
    Reader& reader = readers_[index];
    const std::uint64_t reads = counts.reads.get();
    const std::uint64_t drains = counts.drains.get();
    if (std::exchange(reader.reads, reads) != reads) reader.read_at = now;
    if (std::exchange(reader.drains, drains) != drains) reader.drained_at = now;
    const bool is_behind = reader.reads != 0 && alive_at - reader.drained_at > kFarBehind &&
                           now - reader.read_at < kStuck;
    // One that wakes from a pause is behind for a moment only.
    if (std::exchange(reader.was_behind, is_behind) && is_behind) on_news(kHops + 1);
  }
  void on_news(std::uint32_t hops) {
    heard_hops_ = std::max(heard_hops_, std::min(hops, kHops + 1));
  }
  void beat() { hops_ = std::max(std::exchange(heard_hops_, 0U), 1U) - 1; }

  /// How much further heartbeats should carry the news. 0 if there is no overload.
  std::uint32_t hops() const { return hops_; }

 private:
  static constexpr Duration kFarBehind = 5 * kBeatPeriod;
  /// One that does not read at all gets no excuse, and its peers still have time to report it.
  static constexpr Duration kStuck = 15 * kBeatPeriod;
  /// More than the heartbeats of 1,024 nodes need.
  static constexpr std::uint32_t kHops = 6;

  struct Reader {
    std::uint64_t reads = 0;
    std::uint64_t drains = 0;
    Time read_at;
    Time drained_at;
    bool was_behind = false;
  };

  std::vector<Reader> readers_;
  std::uint32_t heard_hops_ = 0;
  std::uint32_t hops_ = 0;
};

}  // namespace landfall
