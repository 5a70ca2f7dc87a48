#pragma once

#include "suites.hpp"

namespace landfall::sim {

/// Gives the job so many `rails`, all but one of which fail, flap, lose or crawl.
void draw_card_troubles(Dice& dice, Scenario& scenario, int rails);

/// Such troubles end no job.
void run_failing_cards(std::uint64_t seed, Dice& dice, const Player& play);
/// Nor do they change what a real fault does, or when.
void run_cards_and_faults(std::uint64_t seed, Dice& dice, const Player& play);
/// A path behind the only card dies, and some source ports lead round it.
void run_dead_paths(std::uint64_t seed, Dice& dice, const Player& play);
/// Cards add their speeds, and a slow one costs under a tenth.
void run_card_speeds(std::uint64_t seed, Dice& dice, const Player& play);
/// The flows of two nodes use both links of a bond, whatever their ports hash to.
void run_bonds(std::uint64_t seed, Dice& dice, const Player& play);
/// Steps keep their pace on one usable card, beside others that are dead or drop all but probes.
void run_last_card(std::uint64_t seed, Dice& dice, const Player& play);
/// A dead card costs one slow step, and carries its share again when it returns.
void run_returning_card(std::uint64_t seed, Dice& dice, const Player& play);

}  // namespace landfall::sim
