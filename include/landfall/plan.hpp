#pragma once

#include <memory>

#include "landfall/export.h"

namespace landfall {

/// A collective whose arguments were checked once, to be run many times. It counts its own steps,
/// and progresses while the caller computes. Made by Team::plan and the plan_ calls.
class LANDFALL_API Plan {
 public:
  class State;

  explicit Plan(std::unique_ptr<State> state);
  Plan(Plan&& other) noexcept;
  Plan& operator=(Plan&& other) noexcept;
  /// Waits for a started step, and takes back a release() that no start() followed. If that
  /// step fails, it aborts the job. A member that starts another step gets Code::mismatch.
  ~Plan();

  /// Gives up the receive area for the next step. Optional.
  void release();
  /// Before start(): releases if need be, and says that the first count * done / all elements of
  /// each block in `send` are final, rounded down. They may leave at once, and must not change
  /// until the step is done. It needs 0 <= done < all, and within a step the share never falls.
  /// It is local and optional. Calling it again with the same share makes progress.
  void ready(int done, int all);
  /// Releases if need be, and begins a step behind this rank's one-sided operations, without
  /// waiting. `send` must not change until it is done.
  void start();
  /// True once the step is done, exactly as after wait(). Never blocks.
  bool test();
  /// Returns when every block has landed on every member, or is copied into place there before
  /// that member's wait returns. Returns at once if no step is started.
  /// Once a step has failed, every call of the plan throws its error.
  void wait();

 private:
  friend struct TransposePlanner;

  /// From now on ready() rounds down to so many equal parts of each block.
  void count_in_slabs(int slabs);

  std::unique_ptr<State> state_;
};

}  // namespace landfall
