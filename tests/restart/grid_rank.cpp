// A rank that saves and restores named arrays, as its arguments say.
//
//   grid_rank STEP...
//
// Each step is ACTION[=VALUE][@RANK][#RESTARTS]: only that rank, or only that attempt, takes it.

#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <random>

#include "landfall/landfall.hpp"

namespace {

using landfall::Decomposition;
using landfall::GridBox;
using landfall::Indices;
using landfall::named;

constexpr double kUntouched = -1;

/// Halves the box at random places until each rank has one. Some are empty.
GridBox draw_box(const Indices& shape, int rank, int ranks, std::uint64_t seed) {
  GridBox box{{}, shape};
  while (box.first.size() < shape.size()) box.first.push_back(0);
  for (std::mt19937_64 dice(seed); ranks > 1;) {
    const auto d = static_cast<int>(dice() % shape.size());
    const auto cut = static_cast<std::int64_t>(dice() % (box.count[d] + 1));
    const bool is_upper = rank >= ranks / 2;
    box.first[d] += is_upper ? cut : 0;
    box.count[d] = is_upper ? box.count[d] - cut : cut;
    rank -= is_upper ? ranks / 2 : 0;
    ranks = is_upper ? ranks - ranks / 2 : ranks / 2;
  }
  return box;
}

/// `sea` has three dimensions, two layers and margins. `ice` has two, lies turned in memory, and
/// belongs to a team in another order. `salt` shares the decomposition of `sea`.
class State {
 public:
  State(landfall::Job& job, std::uint64_t seed, const std::string& flaw, int boundary)
      : job_(job),
        flaw_(flaw),
        margin_(std::max<std::int64_t>(static_cast<std::int64_t>(seed % 3), boundary)),
        boundary_(boundary),
        sea_grid_(cut(job.world(), {flaw == "shape" ? 14 : 13, 17, 90}, seed)),
        ice_grid_(cut(job.world().split(0, -job.rank()).value(), {31, 7}, seed)) {}

  void save(std::uint64_t step, bool tells = true) {
    fill(step);
    if (flaw_ == "values" && job_.rank() == 1) ++time_;
    call([&](auto&&... arrays) { job_.checkpoint(step, arrays...); });
    if (tells) say(fmt::format("saved {}", step));
  }

  std::uint64_t restore() {
    fill({});
    std::optional<std::uint64_t> step;
    const auto check = [&] {
      const auto found = std::tuple(sea_, salt_, ice_, time_, levels_, own_);
      fill(step);
      return found == std::tuple(sea_, salt_, ice_, time_, levels_, own_) ? "whole" : "WRONG";
    };
    try {
      call([&](auto&&... arrays) { step = job_.restore(arrays...); });
    } catch (const landfall::Error&) {
      say(fmt::format("kept its arrays {}", check()));
      throw;
    }
    say(fmt::format("restored {} {}", step ? std::to_string(*step) : "nothing", check()));
    return step.value_or(0);
  }

  /// Until the file `end` is there. Rank 0 writes a line for each step.
  void forecast() {
    std::uint64_t step = restore();
    std::ofstream series;
    if (job_.rank() == 0) {
      series.open("series", std::ios::app);
      job_.register_output(series);
    }
    const std::uint64_t first = step + 1;
    while (job_.world().allreduce(std::filesystem::exists("end") ? 1 : 0,
                                  landfall::Reduction::max) == 0) {
      series << ++step << '\n';
      ::usleep(20000);
      save(step, false);
      if (step == first && job_.rank() == 0) say(fmt::format("runs on {} nodes", job_.nodes()));
    }
    if (job_.rank() == 0) say(fmt::format("ends at {}", step));
  }

  void say(const std::string& line) const {
    fmt::print("rank {}: {}\n", job_.rank(), line);
    std::fflush(stdout);
  }

 private:
  Decomposition cut(const landfall::Team& team, const Indices& shape, std::uint64_t seed) const {
    if (flaw_ == "void" || (flaw_ == "hole" && team.rank() == 0)) return {team, shape, {}};
    if (seed == 0) return {team, shape, Decomposition::even(team, shape).box()};
    return {team, shape, draw_box(shape, team.rank(), team.size(), seed)};
  }

  void call(const auto& use) {
    auto sea = named(flaw_ == "name" ? "ocean" : "sea", sea_, sea_grid_,
                     {.margins = margin_, .layers = sea_grid_.box().cells() != 0 ? 2 : 1});
    auto salt = named("salt", salt_, sea_grid_);
    auto ice = named("ice", ice_, ice_grid_, {.order = {1, 0}});
    auto time = named("time", time_);
    auto levels = named("levels", std::span(levels_));
    std::vector<std::int32_t> counts(salt_.size());
    if (flaw_ == "type") return use(sea, named("salt", counts, sea_grid_), ice, time, levels);
    if (flaw_ == "fewer") return use(sea, salt, ice, time);
    if (flaw_ == "twice") return use(sea, salt, ice, time, time);
    if (flaw_ == "size") return use(named("sea", salt_, sea_grid_, {.layers = 2}));
    if (flaw_ == "nameless") return use(sea_, salt_, ice_, time_, levels_);
    if (flaw_ == "own") return use(sea, own_, salt, ice, time, levels);
    if (flaw_ == "turned" || (flaw_ == "order" && job_.rank() == 1))
      return use(levels, time, ice, salt, sea);
    if (flaw_ == "team") {
      const auto alone = Decomposition::even(job_.world().split(job_.rank(), 0).value(), {1});
      return use(named("sea", std::span(&time_, 1), alone));
    }
    use(sea, salt, ice, time, levels);
  }

  /// Without a step, and beyond the boundary, with kUntouched.
  void fill(std::optional<std::uint64_t> step) {
    const auto value = [&](std::int64_t cell) {
      return step ? static_cast<double>(*step * 1000000 + cell) : kUntouched;
    };
    sea_.clear();
    salt_.clear();
    const auto& [first, count] = sea_grid_.box();
    for (int layer = 0; layer < 2; ++layer) {
      for (std::int64_t z = -margin_; z < count[0] + margin_; ++z) {
        for (std::int64_t y = -margin_; y < count[1] + margin_; ++y) {
          for (std::int64_t x = -margin_; x < count[2] + margin_; ++x) {
            const bool is_own =
                std::min({z, y, x}) >= 0 && z < count[0] && y < count[1] && x < count[2];
            const std::int64_t cell = ((first[0] + z) * 17 + first[1] + y) * 90 + first[2] + x;
            const std::int64_t beyond =
                std::max({-first[0] - z, -first[1] - y, -first[2] - x, first[0] + z - 12,
                          first[1] + y - 16, first[2] + x - 89});
            sea_.push_back(beyond <= boundary_ && sea_grid_.box().cells() != 0
                               ? value(2 * cell + layer)
                               : kUntouched);
            if (is_own && layer == 0) salt_.push_back(static_cast<float>(value(cell)));
          }
        }
      }
    }
    ice_.clear();
    const GridBox& ice = ice_grid_.box();
    for (std::int64_t x = 0; x < ice.count[1]; ++x) {
      for (std::int64_t y = 0; y < ice.count[0]; ++y)
        ice_.push_back(static_cast<int>(value((ice.first[0] + y) * 7 + ice.first[1] + x)));
    }
    time_ = value(0);
    levels_ = {value(1), value(2), value(3)};
    own_.assign(flaw_ == "own" ? job_.rank() + 1 : 0, value(job_.rank()));
  }

  landfall::Job& job_;
  std::string flaw_;
  std::int64_t margin_;
  int boundary_;  ///< So many cells beyond the grid have values too.
  Decomposition sea_grid_;
  Decomposition ice_grid_;
  std::vector<double> sea_;
  std::vector<float> salt_;
  std::vector<int> ice_;
  double time_ = 0;
  std::array<double, 3> levels_{};
  std::vector<double> own_;
};

/// With no other step, until rank 0 sees the file.
void run_halos_until(const landfall::Job& job, const std::string& file) {
  std::array<int, 3> ends{};
  landfall::HaloPlan halo(Decomposition::even(job.world(), {job.size()}),
                          {landfall::grid_array(ends, {.margins = 1})}, {.widths = 1});
  // The news moves on by one rank in each step, and has the count of steps that are left.
  for (; ends[1] != 1; ::usleep(10000)) {
    halo.run();
    ends[1] = std::max({ends[0] - 1, ends[1] - 1, 0});
    if (job.rank() == 0 && ends[1] == 0 && std::filesystem::exists(file)) ends[1] = job.size() + 1;
  }
}

/// Removes the mark and what follows it from `step`, and gives the latter.
std::string split_off(std::string& step, char mark) {
  const std::size_t at = step.find(mark);
  if (at == std::string::npos) return "";
  return std::exchange(step, step.substr(0, at)).substr(at + 1);
}

void end_a_child() {
  const pid_t child = ::fork();
  if (child == 0) {
    std::raise(SIGTERM);
    std::_Exit(0);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  fmt::print("its child has {}\n", WIFSIGNALED(status) ? "died" : "gone on");
}

}  // namespace

int main(int argc, char** argv) try {
  landfall::Job job;
  const char* const restarts = std::getenv("LANDFALL_RESTARTS");
  std::uint64_t seed = 0;
  int boundary = 0;
  std::optional<State> state(std::in_place, job, seed, "", boundary);
  std::ofstream output;
  for (std::string step : std::span(argv + 1, argv + argc)) {
    const std::string attempt = split_off(step, '#');
    const std::string rank = split_off(step, '@');
    const std::string value = split_off(step, '=');
    if (!attempt.empty() && (restarts == nullptr || attempt != restarts)) continue;
    if (!rank.empty() && std::stoi(rank) != job.rank()) continue;
    try {
      if (step == "cut") state.emplace(job, seed = std::stoull(value), "", boundary);
      if (step == "boundary") state.emplace(job, seed, "", boundary = 1);
      if (step == "flaw") state.emplace(job, seed, value, boundary);
      if (step == "save") state->save(std::stoull(value));
      if (step == "restore") state->restore();
      if (step == "forecast") state->forecast();
      if (step == "halos_until") run_halos_until(job, value);
      if (step == "sizes") state->say(fmt::format("sizes {}", fmt::join(job.saved_sizes(), " ")));
      if (step == "unfinished") job.mark_unfinished();
      if (step == "wait_for_disk") job.wait_for_disk();
      if (step == "barrier") job.world().barrier();
      if (step == "die") std::raise(SIGKILL);
      if (step == "fail") return 1;
      if (step == "raise") std::raise(std::stoi(value));
      if (step == "handle")
        std::signal(SIGUSR1, [](int) { std::ignore = ::write(1, "handled\n", 8); });
      if (step == "ask")
        state->say(job.should_stop(std::chrono::seconds(std::stoi(value))) ? "stops" : "goes on");
      if (step == "say") state->say(value);
      if (step == "end_a_child") end_a_child();
      if (step == "run") {
        state->say("running");
        std::uint64_t done = 1;
        for (; !job.should_stop(); ++done) ::usleep(1000);
        state->save(done);
      }
      if (step == "run_aloud") {
        while (!job.should_stop()) ::usleep(1000);
        pollfd log{STDOUT_FILENO, 0, 0};
        if (std::filesystem::is_fifo("/proc/self/fd/1"))
          ::poll(&log, 1, -1);  // Until it is unread.
        std::puts("stops");
        state->save(1, false);
      }
      if (step == "write") output << value << '\n' << std::flush;
      if (step == "open") {
        output.open(value, std::ios::app);
        job.register_output(output);
      }
      while (step == "await_file" && !std::filesystem::exists(value)) {
        job.check();
        ::usleep(5000);
      }
    } catch (const landfall::Error& error) {
      state->say(fmt::format("{}: {}", to_string(error.code()), error.what()));
      if (error.ends_job() || step == "forecast") return 1;
    }
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "grid_rank: {}\n", error.what());
  return 1;
}
