#pragma once

#include "suites.hpp"

// Each suite shows one open bug in so many of its seeds that no shift of the schedules can hide it.

namespace landfall::sim {

/// For a scenario without the bug's trigger. Its violations pass for no known bug.
void play_control(const Scenario& scenario, const Player& play);

/// A node falls silent beside 200 open sums, on a path of 140 ms that loses 40%.
void run_lossiest_verdict(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_growing_queue, but a harmless pause strikes as the queue forms.
void run_pause_hides_queue(std::uint64_t seed, Dice& dice, const Player& play);
/// A sound step takes over 40 s, which the judge takes for a hang.
void run_crawling_step(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_calm, with large bursts for a stock socket buffer.
void run_calm_bursts(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_growing_queue, but with less than a datagram a second.
void run_sparse_queue(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_lossy_respites, between nodes that send each other no heartbeats.
void run_unwatched_respites(std::uint64_t seed, Dice& dice, const Player& play);
/// A link dies on a long path that loses a quarter of its datagrams.
void run_long_lossy_dead_link(std::uint64_t seed, Dice& dice, const Player& play);
/// Sixteen nodes exchange blocks through fast ports with short queues.
void run_short_queue_resends(std::uint64_t seed, Dice& dice, const Player& play);

}  // namespace landfall::sim
