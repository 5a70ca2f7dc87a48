#pragma once

#include <functional>
#include <thread>

#include "base/silence.hpp"
#include "session/attachment.hpp"

namespace landfall {

/// The library's own thread in a rank. It shows the engine that the rank is alive, watches the
/// engine in turn, and casts the votes of started plans.
class Companion {
 public:
  /// `cast_votes` must not block, or the rank would seem paused. If it returns false it runs again.
  Companion(const Attachment& attachment, Port& port, std::function<bool()> cast_votes);
  Companion(const Companion&) = delete;
  Companion& operator=(const Companion&) = delete;
  ~Companion();

  /// Why the job is over, if it is. Once it is, nothing more lands.
  std::optional<Cause> failure() const;
  bool is_over() const {
    return board_.ending.load() != Board::Ending::none || lost_.load() != Loss::none;
  }

 private:
  enum class Loss { none, died, paused };

  void run();
  void watch_engine(Time now);

  const Attachment& attachment_;
  Board& board_;
  Port& port_;
  std::function<bool()> cast_votes_;
  Pulse engine_pulse_;
  std::atomic<Loss> lost_ = Loss::none;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace landfall
