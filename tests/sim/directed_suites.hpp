#pragma once

#include "suites.hpp"

// Each of these sets up the very faults of one bug, which random schedules seldom meet.

namespace landfall::sim {

/// The whole job runs only in short slices, on a network that loses datagrams.
void run_slices(std::uint64_t seed, Dice& dice, const Player& play);
/// A node falls silent, and a second engine is paused from before the alarm until the deadline.
void run_late_echo(std::uint64_t seed, Dice& dice, const Player& play);
/// The same, but the echo comes as the wait for it ends, and engines wait for cores.
void run_latest_echo(std::uint64_t seed, Dice& dice, const Player& play);
/// Likewise, but the second node is paused or cut off, and returns at any time around the alarm.
void run_returning_engine(std::uint64_t seed, Dice& dice, const Player& play);
/// The last of three nodes loses the other two, over 2 s apart.
void run_lost_in_turn(std::uint64_t seed, Dice& dice, const Player& play);
/// A member starts a plan, a link from its node dies, and the others then drop that plan.
void run_started_plan_dropped(std::uint64_t seed, Dice& dice, const Player& play);
/// A link that loses a tenth of its datagrams is cut again and again, with 0.65 s between.
void run_lossy_respites(std::uint64_t seed, Dice& dice, const Player& play);
/// One node is deaf from when the others decide to leave, and another hears of that late.
void run_deaf_at_leaving(std::uint64_t seed, Dice& dice, const Player& play);
/// A port slows down with megabytes on their way, until it passes under two datagrams a second.
void run_growing_queue(std::uint64_t seed, Dice& dice, const Player& play);

Scenario draw_growing_queue(Dice& dice, std::uint64_t rate);
/// For a network that loses nothing.
void expect_few_resends(const Scenario& scenario, const Player& play);

}  // namespace landfall::sim
