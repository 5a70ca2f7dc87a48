#pragma once

#include <array>
#include <functional>
#include <span>
#include <string_view>

#include "world.hpp"

namespace landfall::sim {

/// Plays a schedule and counts it. Throws a Violation if it breaks a promise.
using Player = std::function<Outcome(const Scenario&)>;

/// A family of schedules. A seed picks one of them, or a few that are judged together.
struct Suite {
  using Known = std::array<std::string_view, 3>;

  const char* name;
  std::uint64_t seeds;  ///< In the full campaign. With 0, the suite runs only if it is named.
  void (*run)(std::uint64_t seed, Dice& dice, const Player& play);
  /// Words from the violations of open bugs. The full campaign expects them.
  Known known{};
  std::uint64_t most_known = 0;                      ///< Any more are violations again.
  Duration latest_known = std::chrono::seconds(15);  ///< And so is any later error.
};

/// The slowest come first.
std::span<const Suite> suites();

}  // namespace landfall::sim
