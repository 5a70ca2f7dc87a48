#pragma once

#include "suites.hpp"

// Each suite shows one open bug in so many of its seeds that no shift of the schedules can hide it.

namespace landfall::sim {

/// As run_late_echo, but the echo comes as the wait for it ends, and engines wait for cores.
void run_latest_echo(std::uint64_t seed, Dice& dice, const Player& play);
/// A node falls silent beside 200 open sums, on a path of 140 ms that loses 40%.
void run_lossiest_verdict(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_growing_queue, but a harmless pause strikes as the queue forms.
void run_pause_hides_queue(std::uint64_t seed, Dice& dice, const Player& play);
/// A sound step takes over 40 s, which the judge takes for a hang.
void run_crawling_step(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_calm, with large bursts for a stock socket buffer.
void run_calm_bursts(std::uint64_t seed, Dice& dice, const Player& play);

}  // namespace landfall::sim
