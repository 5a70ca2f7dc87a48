#pragma once

#include "scenario.hpp"

namespace landfall::sim {

class Director;

/// What happened in one schedule.
struct Outcome {
  std::string violation;     ///< Empty if every promise held.
  std::uint64_t digest = 0;  ///< Of every datagram and instruction, with its time.
  std::uint64_t reductions_digest = 0;
  std::uint64_t steps = 0;  ///< Those that succeeded.
  std::uint64_t datagrams = 0;
  std::uint64_t resent = 0;
  std::uint64_t overflows = 0;  ///< Datagrams that found their socket full.
  std::uint64_t marked = 0;     ///< With ECN.
  std::uint64_t most_tree_messages = 0;
  std::uint64_t most_deposits = 0;
  std::uint64_t engine_bytes = 0;  ///< What all ranks, lanes and controls had allocated at the end.
  int faults = 0;                  ///< Those that struck before the job was over.
  bool failed = false;
  int agreed = 0;  ///< Ranks of nodes that no fault touched, whose errors say so.
  int not_agreed = 0;
  Duration slowest_error{};
  Duration length{};
  Duration longest_lull{};                                     ///< See Network.
  Duration longest_queue{};                                    ///< At the slow port.
  std::array<std::uint64_t, kMaxRails> untroubled_bytes = {};  ///< See Cards.
};

/// Plays one schedule. The same scenario always gives the same outcome.
Outcome simulate(const Scenario& scenario, bool traced = false, Director* director = nullptr);

}  // namespace landfall::sim
