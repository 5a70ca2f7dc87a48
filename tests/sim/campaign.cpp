#include "campaign.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <map>

#include "card_suites.hpp"
#include "pages.hpp"
#include "stage.hpp"

namespace landfall::sim {
namespace {

struct Totals {
  std::uint64_t schedules;
  std::uint64_t steps;
  std::uint64_t datagrams;
  std::uint64_t resent;
  std::uint64_t faults;
  std::uint64_t failed_jobs;
  std::int64_t agreed;
  std::int64_t not_agreed;
  Duration slowest_error;
  double cpu_seconds;

  void add(const Totals& other) {
    schedules += other.schedules;
    steps += other.steps;
    datagrams += other.datagrams;
    resent += other.resent;
    faults += other.faults;
    failed_jobs += other.failed_jobs;
    agreed += other.agreed;
    not_agreed += other.not_agreed;
    slowest_error = std::max(slowest_error, other.slowest_error);
    cpu_seconds += other.cpu_seconds;
  }

  void print(std::string_view name) const {
    fmt::print("{:<10}{:>10}{:>10}{:>12}{:>10}{:>8}{:>12}{:>10}{:>12}{:>13.2f} s{:>8.0f} s\n", name,
               schedules, steps, datagrams, resent, faults, failed_jobs, agreed, not_agreed,
               slowest_error / 1.0s, cpu_seconds);
  }
};

/// Runs trials in worker processes, so that one that crashes can still be named.
class Runner {
 public:
  explicit Runner(const Campaign& campaign)
      : campaign_(campaign),
        shared_(sizeof(Shared), MAP_SHARED),
        expected_(suites().size() * sizeof(Expected), MAP_SHARED),
        reports_((campaign.trials.size() + 1) * sizeof(Report), MAP_SHARED) {}

  bool run() {
    if (campaign_.jobs == 1) {
      work();  // In this process, for debuggers.
    } else {
      run_workers();
    }
    print_table();
    return shared().violations == 0;
  }

 private:
  struct Shared {
    std::atomic<std::size_t> next;
    std::atomic<std::uint64_t> violations;
  };

  /// How many failures of one suite were expected.
  using Expected = std::atomic<std::uint64_t>;

  struct Report {
    pid_t running_in;
    Totals totals;
  };

  Shared& shared() const { return *shared_.as<Shared>(); }
  Report& report(std::size_t trial) const { return reports_.as<Report>()[trial]; }

  void run_workers() {
    for (int job = 0; job < campaign_.jobs; ++job) {
      if (checked(fork(), "start a worker") != 0) continue;
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      work();
      std::exit(0);
    }
    int status = 0;
    for (pid_t worker = wait(&status); worker > 0; worker = wait(&status)) {
      if (status == 0) continue;
      ++shared().violations;
      for (std::size_t trial = 0; trial < campaign_.trials.size(); ++trial) {
        if (report(trial).running_in == worker) print_violation(trial, "the simulator crashed");
      }
    }
  }

  void work() {
    while (shared().violations < campaign_.most_violations) {
      const std::size_t trial = shared().next++;
      if (trial >= campaign_.trials.size()) return;
      report(trial).running_in = getpid();
      const std::clock_t began = std::clock();
      try {
        run_trial(trial);
      } catch (const Violation& violation) {
        const bool is_known = count_as_known(*campaign_.trials[trial].suite, violation.what());
        if (!is_known) ++shared().violations;
        print_violation(trial, violation.what(), is_known ? "EXPECTED" : "VIOLATION");
      }
      report(trial).totals.cpu_seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
      report(trial).running_in = 0;
    }
  }

  bool count_as_known(const Suite& suite, std::string_view what) const {
    const auto is_in = [&](std::string_view words) {
      return !words.empty() && what.find(words) != std::string_view::npos;
    };
    constexpr std::string_view kLate = "had no error ";
    if (is_in(kLate) && std::stod(std::string(what.substr(what.find(kLate) + kLate.size()))) >=
                            suite.latest_known / 1.0s)
      return false;
    if (!campaign_.expects_known || !has_known_bugs_) return false;
    Expected& expected = expected_.as<Expected>()[&suite - suites().data()];
    return std::ranges::any_of(suite.known, is_in) && ++expected <= suite.most_known;
  }

  void run_trial(std::size_t trial) {
    const auto [suite, seed] = campaign_.trials[trial];
    std::uint64_t salt = 0;
    for (const char letter : std::string_view(suite->name)) salt = hash_of(salt, letter);
    Dice dice(hash_of(salt, seed));
    suite->run(seed, dice, [&](Scenario scenario) {
      if (!scenario.forced_driver) scenario.forced_driver = campaign_.driver;
      if (campaign_.rails != 0 && !scenario.has_many_paths) {
        Dice of_cards(scenario.script_seed);
        draw_card_troubles(of_cards, scenario, campaign_.rails);
      }
      scenario.may_crawl |= campaign_.may_crawl;
      scenario.errors_by = campaign_.errors_by_ms * 1ms;
      has_known_bugs_ = scenario.has_known_bugs;
      if (campaign_.traced) fmt::print("schedule: {}\n", describe(scenario));
      Outcome outcome = simulate(scenario, campaign_.traced);
      report(trial).totals.add({1, outcome.steps, outcome.datagrams, outcome.resent,
                                static_cast<std::uint64_t>(outcome.faults),
                                outcome.failed ? 1U : 0U, outcome.agreed, outcome.not_agreed,
                                outcome.slowest_error, 0});
      if (outcome.violation.empty()) return outcome;
      throw Violation("{}\n  in: {}", outcome.violation, describe(scenario));
    });
  }

  void print_violation(std::size_t trial, std::string_view what,
                       const char* label = "VIOLATION") const {
    const char* driver = campaign_.driver == Driver::lanes ? " --driver lanes" : " --driver ranks";
    fmt::print("{} {}\n  replay: simulate {} --seed {}{}{} --trace\n", label, what,
               campaign_.trials[trial].suite->name, campaign_.trials[trial].seed,
               campaign_.driver ? driver : "",
               campaign_.rails != 0 ? fmt::format(" --rails {}", campaign_.rails) : "");
    std::fflush(stdout);
  }

  void print_table() const {
    std::map<const Suite*, Totals> by_suite;
    Totals all{};
    for (std::size_t trial = 0; trial < campaign_.trials.size(); ++trial) {
      by_suite[campaign_.trials[trial].suite].add(report(trial).totals);
      all.add(report(trial).totals);
    }
    fmt::print("{:<10}{:>10}{:>10}{:>12}{:>10}{:>8}{:>12}{:>10}{:>12}{:>15}{:>10}\n", "suite",
               "schedules", "steps", "datagrams", "resent", "faults", "failed jobs", "agreed",
               "not agreed", "slowest error", "CPU");
    for (const auto& [suite, totals] : by_suite) totals.print(suite->name);
    all.print("all");
    fmt::print("{} violations\n", shared().violations.load());
  }

  const Campaign& campaign_;
  Pages shared_;
  Pages expected_;
  Pages reports_;
  bool has_known_bugs_ = false;  ///< Of the schedule that this process has played last.
};

}  // namespace

bool run_campaign(const Campaign& campaign) { return Runner(campaign).run(); }

}  // namespace landfall::sim
