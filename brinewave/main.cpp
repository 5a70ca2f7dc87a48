// Brinewave: rogue waves growing out of a noisy swell, on a grid shared by the ranks of a job.
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <system_error>

#include "picture.hpp"
#include "report.hpp"

namespace brinewave {
namespace {

double milliseconds_since(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

/// Finds out before the run, not after it.
void require_writable(const std::string& picture) {
  const auto path = std::filesystem::absolute(picture);
  const std::string problem = "cannot write the picture " + picture;
  if (is_directory(path)) throw std::system_error(EISDIR, std::generic_category(), problem);
  if (access((exists(path) ? path : path.parent_path()).c_str(), W_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), problem);
  }
}

Outcome run_steps(landfall::Job& job, Model& model, const Options& options, Report& report) {
  const landfall::Team& world = job.world();
  const int every = options.checkpoint_every;
  const Sea sea{options.grid.extent(Axis::x), options.grid.extent(Axis::y), options.seed};
  const int done = every == 0 ? 0 : model.restore(job, sea);
  if (done > options.steps) {
    throw CheckFailed(
        fmt::format("the checkpoint is of step {}, beyond --steps {}", done, options.steps));
  }
  report.resume(done);
  Outcome outcome;
  Arrivals arrivals;
  const auto run_start = Clock::now();
  for (int step = done + 1; step <= options.steps; ++step) {
    const auto step_start = Clock::now();
    model.begin_step();
    arrivals.note(job.last_step());  // The reduction of the checks.
    const auto wait_start = Clock::now();
    model.await_tiles();
    outcome.wait_times.push_back(milliseconds_since(wait_start));
    model.end_step();
    outcome.step_times.push_back(milliseconds_since(step_start));
    report.progress(step, model.audit().drift());
    if (every != 0 && step % every == 0 && step < options.steps) {
      model.checkpoint(job, step, sea);
      report.note_on_disk(job.step_on_disk());
    }
  }
  model.settle();
  outcome.seconds = milliseconds_since(run_start) / 1000;

  world.allreduce(outcome.step_times, landfall::Reduction::max);
  world.allreduce(outcome.wait_times, landfall::Reduction::max);
  outcome.bytes_checked = world.allreduce(model.audit().bytes_checked(), landfall::Reduction::sum);
  outcome.late = arrivals.find_late(job);
  outcome.drift = model.audit().drift();
  outcome.field_hash = hash_field(world, model.slab());
  return outcome;
}

void simulate(landfall::Job& job, const Options& options) {
  if (const char* given = std::getenv("LANDFALL_JOB"); given == nullptr || *given == '\0')
    job.set_name("brinewave");
  const bool draws = job.rank() == 0 && !options.picture.empty();
  if (draws) require_writable(options.picture);

  Model model(job, options.grid, [&](std::size_t x, std::size_t y) {
    return noisy_swell(options.grid.index(x, y), options.seed);
  });
  Report report(job, options);
  Outcome outcome = run_steps(job, model, options, report);

  const Patch patch = gather_patch(job.world(), model.slab());
  outcome.highest = patch.highest;
  if (draws) draw_sea(patch, options.picture);
  report.result(std::move(outcome));
  if (std::fflush(stdout) != 0) throw fmt::system_error(errno, "cannot write the result");
}

/// Joins before it parses, so that help and shared errors are printed once, by rank 0.
int run(int argc, char** argv) {
  landfall::Job job;
  CLI::App app("Rogue waves growing out of a noisy swell. Checks every byte that it exchanges.");
  Options options;
  options.grid.ranks = job.size();
  add_options(app, options);
  try {
    app.parse(argc, argv);
    simulate(job, options);
  } catch (const CLI::ParseError& error) {
    return job.rank() == 0 ? app.exit(error) : 0;
  } catch (const CheckFailed& error) {
    if (job.rank() == 0) fmt::print(stderr, "brinewave: check failed: {}\n", error.what());
    job.mark_unfinished();  // The folder's run may be another sea's, which has yet to end.
    return 1;
  } catch (const std::exception& error) {
    job.abort(error.what());
    throw;
  }
  job.leave();
  return 0;
}

}  // namespace
}  // namespace brinewave

int main(int argc, char** argv) try {
  return brinewave::run(argc, argv);
} catch (const std::exception& error) {
  landfall::print_failure("brinewave", error.what());
  return 1;
}
