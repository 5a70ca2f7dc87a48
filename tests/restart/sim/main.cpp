// simulate-restarts: the launchers' agreement and ledger under seeded faults.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "judge.hpp"
#include "world.hpp"

int main(int argc, char** argv) {
  CLI::App app("Runs the launchers of a job that restarts, under seeded faults, and judges P8.");
  std::uint64_t first = 0;
  std::uint64_t count = 1;
  bool traces = false;
  bool has_followers = false;
  bool has_shutdowns = false;
  bool has_disks = false;
  using restart_sim::Theme;
  const std::map<std::string, Theme> themes{
      {"general", Theme::general}, {"twins", Theme::twins},
      {"data", Theme::data},       {"slow", Theme::slow},
      {"rolling", Theme::rolling}, {"coordinators", Theme::coordinators}};
  std::string theme = "general";
  app.add_option("--theme", theme, "Which faults strike")->check(CLI::IsMember(themes));
  app.add_flag("--followers", has_followers, "Let only some launchers be coordinators");
  app.add_flag("--shutdowns", has_shutdowns, "Also tell several launchers at once to end");
  app.add_flag("--disks", has_disks, "Give machines local disks, and some jobs a folder");
  bool disks_fail = false;
  app.add_flag("--dead-disks", disks_fail, "Let those disks fail")->needs("--disks");
  bool is_long = false;
  app.add_flag("--long-runs", is_long, "Allow few restarts, and count them anew after progress");
  bool may_shrink = false;
  app.add_flag("--min-nodes", may_shrink, "Let the job go on with just over half of its launchers");
  app.add_option("--seed", first, "The first schedule");
  app.add_option("--count", count, "How many schedules");
  std::string sought;
  app.add_option("--seek", sought, "Go on past violations that do not begin with this");
  app.add_flag("--trace", traces, "Print every fault and change of phase");
  CLI11_PARSE(app, argc, argv);

  bool has_failed = false;
  long successes = 0;
  long faults = 0;
  long attempts = 0;
  long smaller = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    try {
      restart_sim::World world(themes.at(theme), has_followers, has_shutdowns, has_disks, seed,
                               traces);
      if (disks_fail) world.let_disks_fail();
      if (is_long) world.let_run_long();
      if (may_shrink) world.let_shrink();
      const restart_sim::Result result = world.run();
      successes += result.succeeded ? 1 : 0;
      faults += result.faults;
      attempts += result.attempts;
      smaller += result.smaller_attempts;
    } catch (const restart_sim::Violation& violation) {
      fmt::print("VIOLATION {} (replay with --theme {} --seed {}{}{}{}{}{}{} --trace)\n",
                 violation.what(), theme, seed, has_followers ? " --followers" : "",
                 has_shutdowns ? " --shutdowns" : "", has_disks ? " --disks" : "",
                 disks_fail ? " --dead-disks" : "", is_long ? " --long-runs" : "",
                 may_shrink ? " --min-nodes" : "");
      if (std::string_view(violation.what()).starts_with(sought)) return 1;
      has_failed = true;
    }
  }
  if (has_failed) return 1;
  if (may_shrink) fmt::print("{} attempts had fewer nodes\n", smaller);
  fmt::print("{} schedules, {} faults, {} attempts, {} jobs finished, no violation\n", count,
             faults, attempts, successes);
  return 0;
}
