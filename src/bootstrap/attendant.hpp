#pragma once

#include <atomic>
#include <cstdint>

namespace landfall {

/// A second base for the library's own bootstraps, whose launchers know nothing of the job.
class Attendant {
 public:
  virtual ~Attendant() = default;

  /// `halt` is set once the job has failed, even if no call has noticed. It outlives this object.
  virtual void watch_halt(const std::atomic<std::uint32_t>& /*halt*/) {}
  /// Asked at each heartbeat, on the library's thread.
  virtual bool has_lost_launcher() const noexcept { return false; }
};

}  // namespace landfall
