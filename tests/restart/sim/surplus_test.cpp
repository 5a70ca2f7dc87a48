// What an heir hands back.

#include <gtest/gtest.h>

#include "launcher/restart/ledger.hpp"

namespace landfall {
namespace {

TEST(Surplus, HasOnlyPiecesOfTheCheckpointToRestore) {
  const JobLayout layout(3, "1");
  Ledger ledger(layout, 3);
  const Checkpoint inherited{.id = {1, 1}};
  ledger.inherit({{{inherited.origin(), 0, 0, {{0, -1}}}, {}}});
  EXPECT_EQ(ledger.list_surplus(inherited, 2).size(), 1U);
  EXPECT_TRUE(ledger.list_surplus({.id = {2, 1}}, 2).empty());
}

}  // namespace
}  // namespace landfall
