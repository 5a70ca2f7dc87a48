#pragma once

#include "suites.hpp"

namespace landfall::sim {

/// All kinds of work on a fabric, in any weather.
void run_fabric(std::uint64_t seed, Dice& dice, const Player& play);
/// The same with a fault, which is harmless in a third of the schedules.
void run_fabric_faults(std::uint64_t seed, Dice& dice, const Player& play);
/// One link of the fabric is cut, or fails its writes, while heartbeats and votes pass.
void run_dead_fabric(std::uint64_t seed, Dice& dice, const Player& play);
/// Cuts of up to 2 s come in quick succession, and the cards back off without bound or give up.
void run_fabric_cuts(std::uint64_t seed, Dice& dice, const Player& play);
/// The same links die for any time, in a job that has further cards.
void run_fabric_detours(std::uint64_t seed, Dice& dice, const Player& play);
/// As run_fabric_cuts, but the cards cannot connect anew. It runs with two cards, and with one.
void run_unrenewed_cuts(std::uint64_t seed, Dice& dice, const Player& play);
/// Nothing damages a datagram but the cards, which repeat half of their writes.
void run_spoilt_rings(std::uint64_t seed, Dice& dice, const Player& play);
/// A card that keeps order and repeats nothing is given nothing twice, even across a pause or cut.
void run_calm_fabric(std::uint64_t seed, Dice& dice, const Player& play);

}  // namespace landfall::sim
