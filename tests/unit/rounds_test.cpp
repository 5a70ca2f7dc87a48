#include <set>

#include "failure/contacts.hpp"
#include "property.hpp"
#include "shm/job_map.hpp"
#include "vote/radix.hpp"

namespace landfall::test {
namespace {

RC_GTEST_PROP(RecursiveK, TellsEveryPositionOfAllOthersOnceInLogarithmicRounds, ()) {
  const int size = between<int>(1, kMaxNodes);
  const int radix = between<int>(2, 64);
  int digits = 0;
  for (int reach = 1; reach < size; reach *= radix) ++digits;

  std::vector<std::vector<Round>> rounds;
  std::vector<std::pair<int, int>> known;  // The run of positions that each has heard of.
  for (int position = 0; position < size; ++position) {
    RC_ASSERT(std::ssize(rounds.emplace_back(rounds_of(position, size, radix))) <= digits);
    known.emplace_back(position, position + 1);
  }
  for (int depth = digits - 1; depth >= 0; --depth) {
    std::vector<std::map<int, int>> senders(size);  // By part.
    for (int position = 0; position < size; ++position) {
      for (const Round& round : rounds[position]) {
        if (round.depth != depth) continue;
        RC_ASSERT(round.parts <= radix);
        senders[position][round.own_part] = position;
        for (const int to : round.send_to)
          RC_ASSERT(senders[to].emplace(round.own_part, position).second);
      }
    }
    const auto before = known;
    for (int position = 0; position < size; ++position) {
      if (senders[position].empty()) continue;
      const Round& round = *std::ranges::find(rounds[position], depth, &Round::depth);
      RC_ASSERT(std::ssize(senders[position]) == round.parts);
      const int first = before[senders[position][0]].first;
      known[position] = {first, first};
      for (const auto& [part, sender] : senders[position]) {
        RC_ASSERT(round.hear_from[part] == sender);
        RC_ASSERT(std::exchange(known[position].second, before[sender].second) ==
                  before[sender].first);
      }
    }
  }
  RC_ASSERT(std::ranges::count(known, std::pair(0, size)) == size);
}

TEST(Radix, SavesSendsWhereAHopIsShortAndRoundsWhereItIsLong) {
  EXPECT_EQ(parts_of(8, cheapest_radix(8, kSendCost)), 2);
  EXPECT_EQ(parts_of(6, cheapest_radix(6, kSendCost)), 3);
  EXPECT_EQ(parts_of(64, cheapest_radix(64, 3 * kSendCost)), 4);
  EXPECT_EQ(parts_of(64, cheapest_radix(64, 100 * kSendCost)), 8);
  EXPECT_EQ(cheapest_radix(8, 0), 8);
}

RC_GTEST_PROP(Contacts, AreMutualFewAndSurviveTheLossOfTwoNodes, ()) {
  const int nodes = between<int>(1, 200);
  std::set<int> reached = {0, between<int>(0, nodes - 1), between<int>(0, nodes - 1)};
  for (std::vector<int> next = {0}; !next.empty();) {
    const int node = next.back();
    next.pop_back();
    const std::vector<int> contacts = contacts_of(node, nodes);
    RC_ASSERT(contacts.size() <= 2U * std::bit_width(static_cast<unsigned>(nodes)));
    for (const int contact : contacts) {
      RC_ASSERT(contact != node);
      RC_ASSERT(std::ranges::count(contacts_of(contact, nodes), node) == 1);
      if (reached.insert(contact).second) next.push_back(contact);
    }
  }
  RC_ASSERT(std::ssize(reached) == nodes);
}

}  // namespace
}  // namespace landfall::test
