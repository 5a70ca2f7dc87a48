#pragma once

#include <functional>
#include <optional>

#include "rank.hpp"

namespace workload {

/// Calls from another thread, on a team and a buffer of its own. The history sees only its join.
class SecondThread {
 public:
  explicit SecondThread(Rank& rank);

  /// Runs an allgather, a put and a get while this thread runs `meanwhile`.
  void run(Draw& shared, const std::function<void()>& meanwhile);

 private:
  /// Returns whether all values were right.
  bool exchange(std::uint64_t tag) const;

  Rank* rank_;
  std::optional<landfall::Team> team_;
  landfall::Buffer<std::uint64_t> word_;
};

}  // namespace workload
