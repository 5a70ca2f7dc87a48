#pragma once

#include "suites.hpp"

namespace landfall::sim {

/// Full-size steps in calm weather, on nodes of equal size.
Scenario draw_bulk(Dice& dice, int nodes, int ranks_per_node, std::uint64_t block_bytes);

/// In a healthy all-to-all of 256 ranks, all datagrams exceed the blocks' own by under 10%.
void run_overhead(std::uint64_t seed, Dice& dice, const Player& play);
/// What is on its way to a node behind a slow port of steady speed drains within 0.25 s.
void run_short_queue(std::uint64_t seed, Dice& dice, const Player& play);
/// Behind ports that queue 128 KiB, steps come near the links' speed, and little is resent.
void run_full_ports(std::uint64_t seed, Dice& dice, const Player& play);
/// Behind deep queues, ECN marks have the same effect without a loss.
void run_marking_ports(std::uint64_t seed, Dice& dice, const Player& play);
/// Any work and any fault, while senders keep to their shares of the ports.
void run_full_port_faults(std::uint64_t seed, Dice& dice, const Player& play);
/// On a perfect network, no step waits for a probe that has backed off.
void run_prompt(std::uint64_t seed, Dice& dice, const Player& play);
/// Lanes lose their cores in the middle of passes, while steps commit, mismatch or are withdrawn.
void run_stalled_lanes(std::uint64_t seed, Dice& dice, const Player& play);
/// One-sided calls that never end by themselves starve no put, get or step.
void run_busy(std::uint64_t seed, Dice& dice, const Player& play);

}  // namespace landfall::sim
