#include "shm/kill_switch.hpp"

#include <gtest/gtest.h>

#include "base/waiting.hpp"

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

TEST(KillSwitch, ShowsTheEndOfItsCreatorToWhoeverPollsTheTrigger) {
  std::optional<KillSwitch> kill_switch(std::in_place);
  const Fd trigger(dup(kill_switch->trigger().get()));
  EXPECT_FALSE(wait_readable(trigger, clock_now()));
  kill_switch.reset();
  EXPECT_TRUE(wait_readable(trigger, clock_now()));
}

}  // namespace
}  // namespace landfall
