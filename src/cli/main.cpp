#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>

#include "base/log.hpp"
#include "bench/options.hpp"
#include "cli/checkpoints.hpp"
#include "cli/doctor.hpp"
#include "cli/finished.hpp"
#include "cli/host_options.hpp"
#include "cli/launch_options.hpp"
#include "cli/status.hpp"
#include "cli/summary.hpp"
#include "landfall/error.hpp"
#include "launcher/hosts/protocol.hpp"
#include "settings/memory.hpp"
#include "settings/settings.hpp"
#include "settings/units.hpp"

namespace landfall {
namespace {

constexpr int kUsageStatus = 2;

constexpr const char* kExamples = R"(Examples:
  landfall run --nodes 4 --ranks-per-node 8 -- ./model
  landfall bench alltoall --nodes 4 --ranks-per-node 8 --block 8KiB
  landfall status
  landfall summary timeline.json
  landfall checkpoints /scratch/forecast
  landfall doctor

`landfall COMMAND --help` lists a command's options.)";

constexpr const char* kRunExamples = R"(Examples:
  Four nodes on this machine, with UDP between them:
    landfall run --nodes 4 --ranks-per-node 8 -- ./model input.nc
  Uneven nodes on a bad network:
    landfall run --ranks-per-node 7,7,3 --network congested -- ./model
  On 64 machines, through ssh. In a Slurm allocation, leave out --hosts:
    landfall run --hosts 'n[01-64]' --ranks-per-node 16 -- ./model
  The same on 66 machines, to outlive the loss of two:
    landfall run --hostfile hosts --ranks-per-node 16 --spare-nodes 2 --max-restarts 3 -- ./model
  By hand on each of 64 machines, with the same secret in LANDFALL_TOKEN and I from 0 to 63:
    landfall run --nodes 64 --ranks-per-node 16 --run-id forecast.1 \
      --node-rank $I --rendezvous host0:7400 -- ./model)";

constexpr const char* kBenchExamples = R"(Examples:
  landfall bench alltoall --nodes 4 --ranks-per-node 8 --block 64KiB
  landfall bench barrier --nodes 16 --ranks-per-node 4 --steps 1000 --network none --json)";

/// The program and its arguments: what follows the options, with or without "--" between.
std::vector<std::string> take_command(const CLI::App& run, const std::vector<std::string>& rest) {
  std::vector<std::string> command = run.remaining();
  if (!command.empty() && command.front().starts_with('-')) {
    throw Error(Code::invalid_argument,
                fmt::format("unknown option '{}'; see `landfall run --help`", command.front()));
  }
  // A "--" after the program's name is one of its arguments.
  command.insert(command.end(), rest.begin() + (command.empty() && !rest.empty() ? 1 : 0),
                 rest.end());
  if (command.empty()) {
    throw Error(Code::invalid_argument,
                "no program to run; try: landfall run --nodes 2 -- ./model");
  }
  return command;
}

int run_program(LaunchOptions& options, std::vector<std::string> command) {
  const std::optional<HostPlan> plan = plan_hosts(options);
  const Launch launch = make_launch(options, std::move(command));
  return plan ? run_on_hosts(launch, *plan) : run_job(launch);
}

int run_bench(LaunchOptions& options, const BenchOptions& bench) {
  std::vector<std::string> command = to_arguments(bench);
  auto self = std::filesystem::read_symlink("/proc/self/exe");
  command.insert(command.begin(), self.replace_filename("landfall-bench"));
  const std::optional<HostPlan> plan = plan_hosts(options);
  const Launch launch = make_launch(options, command);
  if (plan) return run_on_hosts(launch, *plan);
  const std::uint64_t heap = heap_needed(bench, launch.layout.ranks());
  const std::uint64_t needed = std::max(heap, buffers_needed(bench, launch.layout.ranks()));
  if (needed > total_memory()) {
    throw Error(Code::invalid_argument,
                fmt::format("--block: each rank would need {} {} MiB, and this machine has {} MiB",
                            needed == heap ? "a heap of" : "buffers of", needed >> 20,
                            total_memory() >> 20));
  }
  if (!environment_value("LANDFALL_HEAP")) {
    ::setenv("LANDFALL_HEAP", format_size(heap).c_str(), 1);
  }
  return run_job(launch);
}

int dispatch(const std::vector<std::string>& words, const std::optional<Assignment>& assignment) {
  CLI::App app("Put-based collectives over a symmetric heap.", "landfall");
  app.set_version_flag("--version", "landfall " LANDFALL_VERSION);
  app.footer(kExamples)->require_subcommand(0, 1);
  LaunchOptions options;
  options.words = words;
  options.assignment = assignment;

  CLI::App* run =
      app.add_subcommand("run", "Start a program's ranks: run [OPTIONS] -- PROGRAM [ARGS]");
  add_launch_options(*run->footer(kRunExamples)->prefix_command(), options);
  add_restart_options(*run, options.restarts);

  BenchOptions bench_options;
  CLI::App* bench = app.add_subcommand("bench", "Time a collective, and check every byte");
  add_bench_options(*bench->footer(kBenchExamples), bench_options);
  add_launch_options(*bench, options);

  CLI::App* doctor = app.add_subcommand("doctor", "Check this machine, and say what to fix");
  add_setting_options(*doctor, {"--interface", "--mtu", "--heap", "--socket-buffer"});

  bool as_json = false;
  CLI::App* status =
      app.add_subcommand("status", "Show your jobs that run on this machine, and what slows them");
  status->add_flag("--json", as_json, "Print one line of JSON");

  std::vector<std::string> timelines;
  CLI::App* summary =
      app.add_subcommand("summary", "Say where a job's time went, and what slowed it");
  summary->add_option("FILE", timelines, "What --timeline wrote, one from each machine")
      ->required();

  std::string folder;
  std::string new_name;
  CLI::App* checkpoints =
      app.add_subcommand("checkpoints", "List the checkpoints in a folder, and verify every byte");
  checkpoints->add_option("DIR", folder, "What --checkpoint-dir named")->required();
  auto* json = checkpoints->add_flag("--json", as_json, "Print one line of JSON");
  auto* resume = checkpoints->add_option(
      "--resume-as", new_name,
      "Let a job with LANDFALL_JOB=NAME go on from them, though their run has finished, or had "
      "another name or none, or another program");
  resume->type_name("NAME")->excludes(json);

  CLI::App* finished = app.add_subcommand(
      "finished", "For scripts: exit with 0 if a run has finished, or else with 1");
  auto* const has_folder = finished->add_option(
      "DIR", folder, "What --checkpoint-dir named. Without it, ask about this rank's last program");
  CLI::App* finish = app.add_subcommand(
      "finish",
      "After mpirun or srun has exited with 0: mark its run as finished, or exit with 75");
  finish->add_option("DIR", folder, "What LANDFALL_CHECKPOINT_DIR named, or DIR/NAME for one job")
      ->required();

  const auto end = words.end();
  const auto dashes = std::find(words.begin() + 1, end, "--");
  try {
    app.parse(std::vector(std::reverse_iterator(dashes), words.rend() - 1));
  } catch (const CLI::Success& done) {
    return app.exit(done);
  } catch (const CLI::ParseError& error) {
    throw Error(Code::invalid_argument, error.what());
  }
  if (*run) return run_program(options, take_command(*run, {dashes, end}));
  if (dashes != end) throw Error(Code::invalid_argument, "only `landfall run` takes a program");
  if (*bench) return run_bench(options, bench_options);
  if (*doctor) return run_doctor();
  if (*resume) return resume_as(folder, new_name);
  if (*checkpoints) return run_checkpoints(folder, as_json);
  if (*finished) return run_finished(*has_folder ? std::optional(folder) : std::nullopt);
  if (*finish) return run_finish(folder);
  if (*status) return run_status(as_json);
  if (*summary) return run_summary(timelines);
  std::fputs(app.help().c_str(), stderr);
  return kUsageStatus;
}

}  // namespace
}  // namespace landfall

int main(int argc, char** argv) {
  try {
    const std::vector<std::string> words(argv, argv + argc);
    if (argc != 2 || words[1] != landfall::kDeputyCommand) return landfall::dispatch(words, {});
    const landfall::Assignment assignment = landfall::run_deputy();
    return landfall::dispatch(assignment.words, assignment);
  } catch (const std::exception& error) {
    landfall::log_line("{}", error.what());
    return landfall::kUsageStatus;
  }
}
