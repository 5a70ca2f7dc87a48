#include "shm/kill_switch.hpp"

#include <gtest/gtest.h>

namespace landfall {
namespace {

void pull_after_the_creator_is_gone() {
  std::signal(SIGPIPE, SIG_DFL);
  const Fd trigger(dup(KillSwitch().trigger().get()));
  KillSwitch::pull(trigger);
  _exit(0);
}

TEST(KillSwitchDeathTest, SparesAThreadThatPullsItLate) {
  EXPECT_EXIT(pull_after_the_creator_is_gone(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace landfall
