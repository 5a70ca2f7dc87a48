#include "shm/doorbells.hpp"

#include <gtest/gtest.h>

#include <random>

namespace landfall::test {
namespace {

TEST(Doorbells, CannotBeTakenFirstByOneWhoKnowsOnlyTheNodesName) {
  const std::uint64_t node_name = std::random_device()();
  const auto status = std::make_unique<NodeStatus>();
  Doorbells stranger(*status, node_name, {1, 2});
  const Fd taken = stranger.listen_as_thread(kControl);
  stranger.listen_as_rank(0);

  Doorbells own(*status, node_name, {1, 3});
  EXPECT_NO_THROW(own.listen_as_thread(kControl));
  EXPECT_NO_THROW(own.listen_as_rank(0));
}

}  // namespace
}  // namespace landfall::test
