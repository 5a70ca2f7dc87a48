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
  /// Waits for a started step, and takes back a release() that no start() followed.
  ~Plan();

  /// Gives up the receive area for the next step, so that its ready phase can run early. Optional.
  void release();
  /// Begins a step, and releases if that is still to do. `send` must not change until it is done.
  void start();
  /// True once the step is done, exactly as after wait(). Never blocks.
  bool test();
  /// Returns when every block has landed on every member. Returns at once if no step is started.
  void wait();

 private:
  std::unique_ptr<State> state_;
};

}  // namespace landfall
