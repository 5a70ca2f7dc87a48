// Takes checkpoints without end and restores them after a restart. It logs both for
// checker/checkpoints.py to judge.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "area.hpp"
#include "draw.hpp"

namespace workload {
namespace {

constexpr int kJobFailed = 3;
constexpr std::uint64_t kLatestMicroseconds = 3000;

struct Settings {
  std::filesystem::path logs;
  std::uint64_t seed = 1;
  std::uint64_t bytes = 1 << 20;
  double seconds = 60;
};

/// One process's events, in a file of its own.
class Log {
 public:
  Log(const std::filesystem::path& folder, landfall::Job& job) {
    std::filesystem::create_directories(folder);
    job.waive_output(folder.native());
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(folder / fmt::format("{}-{}.life", job.rank(), wall_microseconds()));
    write("start", {{"rank", job.rank()}, {"ranks", job.size()}, {"pid", getpid()}});
  }

  void write(std::string_view kind, nlohmann::json fields = nlohmann::json::object()) {
    fields["event"] = kind;
    fields["at"] = static_cast<double>(wall_microseconds()) / 1e6;
    file_ << fields.dump() << '\n' << std::flush;
  }

 private:
  std::ofstream file_;
};

/// Names a checkpoint without the library's help.
struct Name {
  std::int64_t attempt = 0;  ///< When its rank 0 started.
  std::uint64_t sequence = 0;
};

/// Saved words that one-sided calls write and read just before and after each call. Nothing but the
/// call orders them.
class Halo {
 public:
  explicit Halo(landfall::Job& job)
      : job_(&job), next_((job.rank() + 1) % job.size()), words_(job.allocate<std::uint64_t>(3)) {}

  std::span<std::uint64_t> symmetric() { return words_.subspan(0); }
  std::span<std::uint64_t> ordinary() { return fetched_; }

  void before_save(std::uint64_t tag) {
    if (Draw(tag).member(job_->size()) == job_->rank())
      std::this_thread::sleep_for(std::chrono::microseconds(Draw(tag).size(kLatestMicroseconds)));
    job_->put(&words_[kDepot], std::array{tag}, next_);
    job_->fence(next_);
    job_->start_get(fetched_, &words_[kDepot], next_);
    job_->put(&words_[kBefore], std::array{tag}, next_);
  }
  void after_save() { job_->put(&words_[kBefore], std::array<std::uint64_t, 1>{}, next_); }

  /// Collective.
  bool is_restored(std::uint64_t tag) {
    std::array<std::uint64_t, 1> seen{};
    job_->put(&words_[kAfter], std::array{tag}, next_);
    job_->get(seen, &words_[kBefore], next_);
    job_->world().barrier();
    return std::exchange(words_[kAfter], 0) == tag && seen[0] == tag && fetched_[0] == tag;
  }

 private:
  enum Word { kDepot, kBefore, kAfter };

  landfall::Job* job_;
  int next_;
  landfall::Buffer<std::uint64_t> words_;
  std::array<std::uint64_t, 1> fetched_{};
};

/// A name, and an array in each kind of memory whose contents follow from it.
class State {
 public:
  State(landfall::Job& job, const Settings& settings) : job_(&job), halo_(job) {
    Draw draw(tag_of(settings.seed, job.rank()));
    ordinary_.resize(draw.one_in(8) ? 0 : draw.size(settings.bytes));
    symmetric_ = job.allocate<std::byte>(draw.size(settings.bytes));
    private_ = job.allocate_private<std::byte>(draw.size(settings.bytes));
    become({});
  }

  const Name& name() const { return name_; }
  void become(Name name) {
    name_ = name;
    for (std::size_t i = 0; i < arrays().size(); ++i) fill(arrays()[i], tag(i));
  }
  bool whole() {
    for (std::size_t i = 0; i < arrays().size(); ++i) {
      std::vector<std::byte> wanted(arrays()[i].size());
      fill(wanted, tag(i));
      if (!std::ranges::equal(wanted, arrays()[i])) return false;
    }
    return true;
  }

  void save(std::uint64_t step) {
    halo_.before_save(halo_tag());
    job_->checkpoint(step, name_, ordinary_, symmetric_, private_, halo_.symmetric(),
                     halo_.ordinary());
  }
  std::optional<std::uint64_t> restore() {
    return job_->restore(name_, ordinary_, symmetric_, private_, halo_.symmetric(),
                         halo_.ordinary());
  }
  /// Call it right after each.
  void spoil_halo() { halo_.after_save(); }
  bool has_halo() try {
    return name_.attempt == 0 || halo_.is_restored(halo_tag());
  } catch (const landfall::Error& error) {
    return error.ends_job();  // The next call reports it.
  }

 private:
  std::array<std::span<std::byte>, 3> arrays() {
    return {ordinary_, symmetric_.subspan(0), private_.subspan(0)};
  }
  std::uint64_t tag(std::size_t array) const {
    return tag_of(name_.attempt, name_.sequence, job_->rank(), array);
  }

  std::uint64_t halo_tag() const { return tag_of(name_.attempt, name_.sequence); }

  landfall::Job* job_;
  Halo halo_;
  Name name_;
  std::vector<std::byte> ordinary_;
  landfall::Buffer<std::byte> symmetric_;
  landfall::Buffer<std::byte> private_;
};

void restore(State& state, Log& log, const Settings& settings, int rank) {
  const bool trips = std::filesystem::remove(settings.logs / fmt::format("{}.trip", rank));
  log.write("restoring", {{"trips", trips}});  // First, since a stopped rank writes nothing.
  std::jthread trip;
  if (trips) {
    trip = std::jthread([delay = Draw(settings.seed).size(kLatestMicroseconds)] {
      std::this_thread::sleep_for(std::chrono::microseconds(delay));
      kill(getpid(), SIGSTOP);
    });
  }
  try {
    const std::optional step = state.restore();
    const bool whole = state.has_halo() && state.whole();
    log.write("restored", {{"step", step ? nlohmann::json(*step) : nullptr},
                           {"attempt", state.name().attempt},
                           {"sequence", state.name().sequence},
                           {"whole", whole}});
  } catch (const landfall::Error&) {
    log.write("not_restored", {{"untouched", state.name().attempt == 0 && state.whole()}});
    throw;
  }
}

void work(landfall::Job& job, Log& log, const Settings& settings) {
  const std::int64_t attempt =
      job.world().allreduce(job.rank() == 0 ? wall_microseconds() : 0, landfall::Reduction::max);
  log.write("attempt", {{"attempt", attempt}});
  State state(job, settings);
  restore(state, log, settings, job.rank());

  for (std::uint64_t sequence = 1;; ++sequence) {
    // The model's steps go back and forth, so they cannot order the checkpoints.
    const std::uint64_t step = tag_of(attempt, sequence) % 1000;
    state.become({attempt, sequence});
    log.write("saving", {{"sequence", sequence}, {"step", step}});
    state.save(step);
    log.write("confirmed", {{"sequence", sequence}});
    state.spoil_halo();
    state.become({});  // The arrays are the caller's again.
    if (step % 4 == 0) {
      state.restore();
      const bool whole = state.has_halo() && state.name().sequence == sequence && state.whole();
      log.write("went_back", {{"sequence", sequence}, {"whole", whole}});
    }

    const bool wish = std::filesystem::exists(settings.logs / "finish") ||
                      static_cast<double>(wall_microseconds() - attempt) / 1e6 > settings.seconds;
    if (job.world().allreduce(wish ? 1 : 0, landfall::Reduction::max) != 0) break;
  }
  job.leave();
  log.write("end");
}

int run(const Settings& settings) {
  landfall::Job job;
  Log log(settings.logs, job);
  try {
    work(job, log, settings);
    return 0;
  } catch (const landfall::Error& error) {
    log.write("error", {{"code", to_string(error.code())}, {"message", error.what()}});
    if (!error.ends_job()) throw;
    return kJobFailed;
  }
}

}  // namespace
}  // namespace workload

int main(int argc, char** argv) {
  try {
    workload::Settings settings;
    CLI::App app("Takes and restores checkpoints, and logs the results");
    app.option_defaults()->always_capture_default();
    app.add_option("--logs", settings.logs,
                   "A new folder for the histories. A file `finish` there ends the job, and a file "
                   "RANK.trip makes that rank stop in its next restore")
        ->required();
    app.add_option("--seed", settings.seed, "Chooses the sizes");
    app.add_option("--bytes", settings.bytes, "The most in each of a rank's three arrays")
        ->transform(CLI::AsSizeValue(false));
    app.add_option("--seconds", settings.seconds, "Finish when an attempt has lasted this long");
    CLI11_PARSE(app, argc, argv);
    return workload::run(settings);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "checkpoint-workload: %s\n", error.what());
    return 1;
  }
}
