// Makes every kind of call under load, and logs what it gets back for checker/ to judge.

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <optional>

#include "../../system/rights.hpp"
#include "mix.hpp"

namespace workload {
namespace {

constexpr int kJobFailed = 3;

void describe(CLI::App& app, Options& options) {
  const CLI::AsSizeValue size(false);
  app.option_defaults()->always_capture_default();
  app.add_option("--logs", options.logs, "A new folder for the histories")->required();
  app.add_option("--log-bytes", options.log_bytes, "Room for the call records of the whole job")
      ->transform(size);
  app.add_option("--mix", options.mix,
                 "all: every call; alltoall, gather, barrier: only that, with the largest blocks; "
                 "far: flushes beside a distant last node; jobs: create, barrier, destroy; "
                 "plans: create, release on some ranks, destroy; "
                 "bulk: the calls that move blocks; "
                 "halos: halos, with few collectives; "
                 "ready: plans whose blocks are marked ready in slabs; "
                 "surround: one-sided calls on the buffers of steps; "
                 "threads: 150 threads in collectives at once; "
                 "withdraw: some ranks start a plan that the others destroy")
      ->check(CLI::IsMember({"all", "alltoall", "gather", "barrier", "far", "jobs", "plans", "bulk",
                             "halos", "ready", "surround", "threads", "withdraw"}));
  app.add_option("--seed", options.seed, "Chooses the calls, sizes and contents");
  app.add_option("--block", options.block, "The largest block. 0: 256 KiB divided by the ranks")
      ->transform(size);
  app.add_option("--lead", options.lead, "Unused heap before the buffers, for large offsets")
      ->transform(size);
  app.add_option("--steps", options.steps, "Finish after this many steps, or jobs");
  app.add_option("--seconds", options.seconds, "Finish after this time. SIGUSR1 does so too");
  app.add_option("--linger", options.linger, "Seconds to watch for late writes after an error");
  app.add_option("--undumpable", options.undumpable,
                 "Ranks that alone can copy their memory. Nobody may then copy by a pid")
      ->delimiter(',');
  app.add_option("--act", options.act, "What one rank does once, in the middle of the work")
      ->check(
          CLI::IsMember({"exit", "abort", "throw", "leave", "fork", "compute", "read", "trip"}));
  app.add_option("--actor", options.actor, "The rank that acts");
  app.add_option("--source", options.source,
                 "trip, on one machine with --mix alltoall: the actor watches this rank's block");
  app.add_option("--victim", options.victim, "trip: who is stopped when a part of it has come");
  app.add_option("--after", options.after, "Seconds until it acts");
  app.add_option("--lasting", options.lasting,
                 "Seconds to compute or read, or for a child to live");
}

/// A rank that leaves while the others call the world disagrees with them, and then ends the job.
void await_end_after_leaver(landfall::Job& job, History& history) {
  try {
    history.call("barrier", [&] { job.world().barrier(); });
  } catch (const landfall::Error& error) {
    if (!error.ends_job()) throw;
  }
}

/// Returns whether the job lasted to its end.
bool run_mix(landfall::Job& job, History& history, const Options& options) {
  std::optional<Mix> mix;
  try {
    mix.emplace(job, history, options).run();
    history.call("drop_plans", [&] { mix.reset(); });
    history.call("leave", history.join(2, job.size()).advance(), [&] { job.leave(); });
    return true;
  } catch (const landfall::Error& error) {
    if (!error.ends_job() && options.act != "leave") throw;
    if (!error.ends_job()) await_end_after_leaver(job, history);
    if (mix) mix->examine_aftermath();
    history.call("drop_plans", [&] { mix.reset(); });
    return false;
  }
}

void run_jobs(std::optional<landfall::Job>& job, History& history, const Options& options) {
  Sequence steps = history.join(1, job->size());
  history.event("running");
  for (std::uint64_t count = 1;; ++count) {
    history.call("barrier", steps.advance(), [&] { job->world().barrier(); });
    history.call("leave", steps.advance(), [&] { job->leave(); });
    if (count >= options.steps) return;
    history.call("shutdown", [&] { job.reset(); });
    history.call("join", [&] { job.emplace(); });
  }
}

int run(const Options& options) {
  std::optional<landfall::test::Undumpable> undumpable;
  if (!options.undumpable.empty()) {
    landfall::test::forbid_calls_by_pid();
    if (std::ranges::count(options.undumpable, std::stoi(std::getenv("LANDFALL_RANK"))) != 0)
      undumpable.emplace();
  }
  std::optional<landfall::Job> job(std::in_place);
  undumpable.reset();
  History history(options.logs, *job, options.log_bytes);
  bool lasted = true;
  if (options.mix == "jobs") {
    run_jobs(job, history, options);
  } else {
    lasted = run_mix(*job, history, options);
  }
  history.call("shutdown", [&] { job.reset(); });
  history.event("end", {{"steps", history.steps()}});
  return lasted ? 0 : kJobFailed;
}

}  // namespace
}  // namespace workload

int main(int argc, char** argv) {
  try {
    workload::Options options;
    CLI::App app("Makes every kind of Landfall call under load, and logs the results");
    workload::describe(app, options);
    CLI11_PARSE(app, argc, argv);
    std::signal(SIGUSR1, [](int) { workload::asked_to_finish = 1; });
    return workload::run(options);
  } catch (const workload::ForkedChild&) {
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "fault-workload: %s\n", error.what());
    return 1;
  }
}
