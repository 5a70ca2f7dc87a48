#include <CLI/CLI.hpp>

#include "matching.hpp"
#include "schedules.hpp"

int main(int argc, char** argv) {
  namespace directed = landfall::directed;
  std::map<std::string, const directed::Schedule*> schedules;
  for (const auto some : {directed::step_schedules(), directed::link_schedules(),
                          directed::queue_schedules(), directed::verdict_schedules()}) {
    for (const directed::Schedule& schedule : some) schedules[schedule.name] = &schedule;
  }

  std::string name;
  std::uint64_t first = 0;
  std::uint64_t count = 40;
  std::string expected;
  bool traced = false;
  CLI::App app(
      "Plays a directed schedule of the simulator, in jobs and on networks of many kinds.");
  app.add_option("schedule", name)->required()->check(CLI::IsMember(schedules));
  app.add_option("--first", first, "The first seed");
  app.add_option("--count", count, "How many seeds")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_option("--expect", expected, "Every seed must fail as this regular expression says");
  app.add_flag("--trace", traced, "Print every datagram, instruction, event and fault");
  CLI11_PARSE(app, argc, argv);

  const directed::Schedule& schedule = *schedules.at(name);
  std::uint64_t surprises = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    directed::Play play(seed, schedule.least_nodes, schedule.most_nodes);
    schedule.direct(play);
    const std::string report = play.perform(traced);
    if (expected.empty() ? report.empty() : directed::begins_like(report, expected)) continue;
    ++surprises;
    fmt::print("SURPRISE {}\n  in: {}\n  replay: {} {} --first {} --count 1 --trace\n",
               report.empty() ? "nothing failed" : report, describe(play.scenario), app.get_name(),
               name, seed);
  }
  fmt::print("{} of {} seeds {}\n", count - surprises, count,
             expected.empty() ? "pass" : "fail as expected");
  return surprises == 0 ? 0 : 1;
}
