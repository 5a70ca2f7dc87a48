#include "rank.hpp"

#include <unistd.h>

#include <cmath>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <system_error>
#include <thread>

namespace workload {
namespace {

constexpr std::size_t kDefaultAreaBytes = 256 << 10;
constexpr std::size_t kKindsOfTeam = 4;
constexpr int kRankBits = 13;

void sleep_for(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

void fork_child_that_lives_for(double seconds) {
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child > 0) return;
  sleep_for(seconds);
  throw ForkedChild{};
}

}  // namespace

Rank::Rank(landfall::Job& job, History& history, const Options& options)
    : job_(&job),
      history_(&history),
      options_(&options),
      block_(options.block != 0 ? options.block : kDefaultAreaBytes / job.size()),
      own_(tag_of(options.seed, job.rank())) {
  groups_.push_back({job.world(), history.join(1, job.size())});
  const int me = job.rank();
  const int width = static_cast<int>(std::ceil(std::sqrt(job.size())));
  split(me / width, me);
  split(me % width, -me);
  split(me % 3 == 0 ? -1 : 0, static_cast<int>(own_.below(1000)));
}

void Rank::begin_work() {
  barrier(world());
  started_ = std::chrono::steady_clock::now();
  history_->event("running");
  history_->before_each_call([this](std::string_view name) {
    // By then the workload counts the plan's step as collected. Plans::finish leaves before that.
    if (name != "wait" && name != "test") leave_if_due();
  });
}

void Rank::leave_if_due() {
  if (!due("leave") || !own_.one_in(16) || !begin_act("leave")) return;
  history_->call("leave_early", [&] { job_->leave(); });
}

void Rank::split(int colour, int key) {
  std::optional<landfall::Team> team;
  history_->call("split", world().steps.advance(), [&] { team = world().team.split(colour, key); });
  if (!team) {
    ++sequences_;
    return;
  }
  Group group{*team, Sequence(0)};
  group.steps = new_sequence(group);
  groups_.push_back(group);
}

Sequence Rank::join_sequence(std::uint32_t number, const Group& group) {
  // The teams of one split differ in their first member.
  return history_->join(number << kRankBits | group.team.world_rank(0), group.team.size());
}

Group* Rank::any_group(Draw& shared) {
  const std::size_t kind = shared.one_in(3) ? 0 : shared.below(kKindsOfTeam);
  return kind < groups_.size() ? &groups_[kind] : nullptr;
}

Area& Rank::new_area(Memory memory, std::size_t bytes, std::size_t lead) {
  if (memory == Memory::ordinary) return areas_.emplace_back(*history_, bytes);
  landfall::Allocation allocation;
  if (memory == Memory::symmetric) {
    history_->call("allocate", world().steps.advance(),
                   [&] { allocation = job_->allocate_bytes(lead + bytes); });
  } else {
    history_->call("allocate_private",
                   [&] { allocation = job_->allocate_private_bytes(lead + bytes); });
  }
  return areas_.emplace_back(*history_, memory, std::move(allocation), lead);
}

void Rank::barrier(Group& group) {
  history_->call("barrier", group.steps.advance(), [&] { group.team.barrier(); });
}

void Rank::read_slowly() {
  if (begin_act("read")) sleep_for(options_->lasting);
  if (own_.one_in(8 * static_cast<std::uint64_t>(job_->size()))) {
    std::this_thread::sleep_for(std::chrono::microseconds(own_.size(3000)));
  }
}

void Rank::act_if_due() {
  if (begin_act("exit")) std::exit(0);  // NOLINT(concurrency-mt-unsafe): as a careless program
  if (begin_act("throw")) throw std::runtime_error("the workload was told to throw");
  if (begin_act("abort")) {
    job_->abort("the workload was told to abort");
    history_->call("check", [&] { job_->check(); });
  } else if (begin_act("fork")) {
    fork_child_that_lives_for(0);
    fork_child_that_lives_for(options_->lasting);
  } else if (begin_act("compute")) {
    const double until = seconds_running() + options_->lasting;
    while (seconds_running() < until) own_.next();
  }
}

bool Rank::due(std::string_view act) const {
  return !acted_ && options_->act == act && job_->rank() == options_->actor &&
         seconds_running() >= options_->after;
}

bool Rank::begin_act(std::string_view act) {
  if (!due(act)) return false;
  mark_acted();
  history_->event("act", {{"kind", options_->act}});
  return true;
}

double Rank::seconds_running() const {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - started_).count();
}

}  // namespace workload
