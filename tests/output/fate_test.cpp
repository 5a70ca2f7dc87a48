#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "checkpoint/output_fate.hpp"

namespace landfall {
namespace {

using enum Kinship;
using enum FileFate;

constexpr std::array kWriters{unknown,        nobody,          stranger,    doubtful,
                              earlier_launch, earlier_attempt, this_attempt};

struct Row {
  const char* name;
  OutputFacts facts;
  std::array<FileFate, kWriters.size()> fates;  ///< By writer.
  std::uint64_t cut_to = 0;
};

TEST(OutputFate, FollowsTheTable) {
  constexpr std::array kDamaged{damaged, damaged, damaged, damaged, damaged, damaged, damaged};
  constexpr std::array kKeptUnlessForeign{keep, keep, foreign, foreign, keep, keep, keep};
  const std::vector<Row> rows{
      {"as saved", {.length = 5, .saved = 5}, {cut, cut, cut, cut, cut, cut, cut}, 5},
      {"longer", {.length = 9, .saved = 5}, {cut, cut, foreign, foreign, cut, cut, cut}, 5},
      {"longer since the restore",
       {.length = 9, .is_written = true, .saved = 5},
       kKeptUnlessForeign},
      {"shorter", {.length = 4, .saved = 5}, kDamaged},
      {"overwritten", {.length = 9, .saved = 5, .has_other_bytes = true}, kDamaged},
      {"uncut", {.length = 9, .can_cut = false, .saved = 5}, kKeptUnlessForeign},
      {"uncut, of unknown length", {.length = 9, .can_cut = false, .saved = 0}, kKeptUnlessForeign},
      {"uncut, and trimmed",
       {.length = 4, .can_cut = false, .saved = 5},
       {damaged, damaged, damaged, damaged, damaged, keep, keep}},
      {"uncut, and made anew",
       {.length = 4, .can_cut = false, .is_written = true, .saved = 5},
       kDamaged},
      {"uncut, and emptied", {.length = 0, .can_cut = false, .saved = 5}, kDamaged},
      {"uncut, and not saved",
       {.length = 9, .can_cut = false, .may_lack_note = true},
       {append, append, append, append, keep, keep, append}},
      {"not saved",
       {.length = 9, .start = 3},
       {append, append, append, unexplained, cut, cut, append},
       3},
      {"not saved, and moved",
       {.length = 9, .start = 3, .is_same_place = false},
       {append, append, append, unexplained, unexplained, unexplained, append}},
      {"not saved, in a copy",
       {.length = 9, .may_lack_note = true},
       {unexplained, append, append, unexplained, cut, cut, append}},
      {"not saved, and not grown",
       {.length = 3, .start = 3, .is_same_place = false, .may_lack_note = true},
       {append, append, append, append, keep, keep, append}}};
  for (Row row : rows) {
    for (std::size_t index = 0; index < kWriters.size(); ++index) {
      row.facts.writer = kWriters.at(index);
      const FileFate fate = row.fates.at(index);
      EXPECT_EQ(decide_fate(row.facts),
                (OutputVerdict{fate, fate == cut ? row.cut_to : row.facts.length}))
          << row.name << ", writer " << index;
    }
  }
}

TEST(OutputFate, CutsNoSavedByteNoUncutFileAndNothingOfAStranger) {
  for (const Kinship writer : kWriters) {
    for (unsigned bits = 0; bits < 1U << 12; ++bits) {
      const auto bit = [&](int at) { return (bits >> at & 1) != 0; };
      const OutputFacts facts{writer,
                              bits >> 6 & 3,
                              bit(0),
                              bit(1),
                              bit(2) ? std::optional<std::uint64_t>(bits >> 8 & 3) : std::nullopt,
                              bit(3),
                              bits >> 10,
                              bit(4),
                              bit(5)};
      const OutputVerdict verdict = decide_fate(facts);
      if (verdict.length == facts.length) continue;
      ASSERT_TRUE(verdict.fate == cut && verdict.length < facts.length && facts.can_cut) << bits;
      ASSERT_EQ(verdict.length, facts.saved.value_or(facts.start)) << bits;
      ASSERT_TRUE(is_kin(writer) || (facts.saved && writer <= nobody)) << bits;
    }
  }
}

}  // namespace
}  // namespace landfall
