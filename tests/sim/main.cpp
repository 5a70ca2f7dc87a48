#include <CLI/CLI.hpp>
#include <thread>

#include "campaign.hpp"

int main(int argc, char** argv) {
  namespace sim = landfall::sim;
  std::vector<std::string> known;
  std::vector<std::string> chosen;
  for (const sim::Suite& suite : sim::suites()) {
    known.emplace_back(suite.name);
    if (suite.seeds != 0) chosen.emplace_back(suite.name);
  }

  sim::Campaign campaign;
  campaign.jobs = static_cast<int>(std::thread::hardware_concurrency());
  std::vector<std::uint64_t> seeds;
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  CLI::App app("Runs Landfall's protocol code in simulated jobs. By default, the full campaign.");
  app.add_option("suites", chosen, "Suites to run (default: all)")->check(CLI::IsMember(known));
  app.add_option("--first", first, "The first seed of each suite");
  app.add_option("--count", count, "Seeds of each suite (default: as in the full campaign)");
  app.add_option("--seed", seeds, "Only these seeds")->excludes("--first", "--count");
  app.add_option("-j,--jobs", campaign.jobs, "Worker processes")->check(CLI::Range(1, 4096));
  app.add_option("--stop-after", campaign.most_violations, "Violations after which to stop")
      ->check(CLI::PositiveNumber);
  app.add_option_function<std::string>(
         "--driver",
         [&](const std::string& name) {
           campaign.driver = name == "lanes" ? landfall::Driver::lanes : landfall::Driver::ranks;
         },
         "Who moves the blocks (default: each in half of the schedules)")
      ->check(CLI::IsMember({"lanes", "ranks"}));
  app.add_option("--rails", campaign.rails,
                 "Give each node so many cards, of which all but one fail")
      ->check(CLI::Range(1, landfall::kMaxRails));
  app.add_flag("--crawl", campaign.may_crawl, "See no hang while new data keeps arriving");
  app.add_option("--errors-by", campaign.errors_by_ms, "See no error as late before so many ms");
  app.add_flag("--trace", campaign.traced, "Print every datagram, instruction and fault");
  CLI11_PARSE(app, argc, argv);

  for (const sim::Suite& suite : sim::suites()) {
    if (std::ranges::count(chosen, suite.name) == 0) continue;
    for (const std::uint64_t seed : seeds) campaign.trials.push_back({&suite, seed});
    for (std::uint64_t i = 0; seeds.empty() && i < (count != 0 ? count : suite.seeds); ++i) {
      campaign.trials.push_back({&suite, first + i});
    }
  }
  campaign.expects_known = seeds.empty() && count == 0;
  if (campaign.traced || campaign.trials.size() == 1) campaign.jobs = 1;
  return sim::run_campaign(campaign) ? 0 : 1;
}
