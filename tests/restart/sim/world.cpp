#include "world.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <functional>

#include "launcher/restart/attempt_agreement.hpp"
#include "program.hpp"

namespace restart_sim {
namespace {

using namespace std::chrono_literals;
using landfall::kNever;
using landfall::LauncherPhase;
using landfall::Status;

constexpr Duration kSilence = 3s;

struct Message {
  Time due;
  std::shared_ptr<const Status> status;  ///< Null: the sender's machine refuses calls.
  landfall::Badge badge;
};

/// One direction of a TCP connection.
struct Link {
  std::deque<Message> queue;
  Time cut_until;
};

struct Launcher {
  landfall::AttemptAgreement agreement;
  landfall::Ledger ledger;
  Program* program = nullptr;  ///< While its ranks run here.
  Time stuck_since = kNever;
  Time reaped_at = kNever;
  Time works_until = kNever;  ///< After the ranks have left.
};

struct Machine {
  std::unique_ptr<Launcher> launcher;
  Time paused_until;
  Time boots_at = kNever;
  bool has_input = false;
  int run = 0;  ///< Which of the runs in turn its launcher belongs to.
};

std::string draw_layout(Dice& dice) {
  std::string text = "1";
  for (int more = 1 + dice.below(4); more > 0; --more) text += dice.chance(0.5) ? ",1" : ",2";
  return text;
}

class World {
 public:
  World(std::uint64_t seed, bool traces)
      : dice_(seed),
        outage_dice_(~seed),
        traces_(traces),
        must_succeed_(seed % 2 == 0),
        reuses_id_(seed % 4 != 3),
        layout_(std::nullopt, draw_layout(dice_)),
        rules_{layout_.nodes(), dice_.below(std::min(layout_.nodes(), 3)),
               must_succeed_ || dice_.chance(0.8) ? 1000 : 1 + dice_.below(3), kSilence,
               must_succeed_ ? 120s : 20s},
        count_(rules_.places + rules_.spares),
        machines_(count_),
        links_(count_ * count_),
        judges_(dice_.chance(0.3) ? 2 : 1, Judge(rules_.places, rules_.max_restarts)),
        faults_left_(1 + dice_.below(10)),
        mean_gap_(dice_.chance(0.5) ? 600ms : 4s),
        slow_share_(dice_.chance(0.5) ? 0 : 0.2 * dice_.fraction()),
        work_(dice_.chance(0.5) ? 0s : 8s) {
    for (Machine& machine : machines_) machine.boots_at = now_ + dice_.up_to(500ms);
    next_fault_ = now_ + 500ms + dice_.up_to(3s);
  }

  Result run() {
    trace("{}, {} spares", layout_.describe(), rules_.spares);
    while (!is_new_job_ && std::ranges::any_of(machines_, [](const Machine& machine) {
      return machine.launcher || machine.boots_at != kNever;
    })) {
      if (now_ > Time() + 15min) throw Violation("progress: a launcher never ended");
      now_ += 1ms + dice_.up_to(60ms);
      if (now_ >= next_fault_ && faults_left_ > 0) strike();
      for (auto& [tag, program] : programs_) {
        if (can_communicate(program)) program.communicate(last_step());
      }
      for (int index = 0; index < count_ && !is_new_job_; ++index) run_machine(index);
    }
    if (must_succeed_ && !result_.succeeded && !(has_lost_results_ && ended_by_a_loss_))
      throw Violation("P8: a job that could go on did not");
    result_.attempts = static_cast<int>(programs_.size());
    return result_;
  }

 private:
  template <class... Values>
  void trace(fmt::format_string<Values...> text, Values&&... values) const {
    if (!traces_) return;
    fmt::print("{:8} ms  {}\n", now_.time_since_epoch() / 1ms,
               fmt::format(text, std::forward<Values>(values)...));
  }

  Link& link(int from, int to) { return links_[from * count_ + to]; }
  /// The program outlasts all faults but the last, which may hit its end.
  std::uint64_t last_step() const { return faults_left_ > 1 ? UINT64_MAX : 3; }

  bool can_communicate(const Program& program) {
    const std::vector<int> members = program.machines();
    return !members.empty() && std::ranges::all_of(members, [&](int from) {
      return machines_[from].paused_until <= now_ &&
             std::ranges::all_of(members, [&](int to) { return link(from, to).cut_until <= now_; });
    });
  }

  landfall::RunId run_id(const Machine& machine) const {
    return {reuses_id_ ? "run" : fmt::format("run.{}", machine.run)};
  }

  void send(int from, const std::shared_ptr<const Status>& status) {
    const Machine& sender = machines_[from];
    landfall::Badge badge{run_id(sender), from};
    if (sender.launcher) badge.stage = sender.launcher->agreement.stage();
    for (int to = 0; to < count_; ++to) {
      Link& line = link(from, to);
      // TCP carries over a short cut what was sent into it.
      if (to == from || !machines_[to].launcher || line.cut_until > now_ + kSilence) continue;
      const Duration delay = dice_.up_to(dice_.chance(slow_share_) ? 800ms : 5ms);
      line.queue.push_back({std::max(now_, line.cut_until) + delay, status, badge});
    }
  }

  void run_machine(int index) {
    Machine& machine = machines_[index];
    if (now_ >= machine.boots_at) {
      trace("{} boots", index);
      machine.boots_at = kNever;
      const std::uint64_t incarnation = dice_.next();
      runs_[incarnation] = machine.run;
      machine.launcher = std::make_unique<Launcher>(
          Launcher{{rules_, index, incarnation, run_id(machine), now_}, {layout_, rules_.places}});
    }
    if (!machine.launcher || now_ < machine.paused_until) return;
    Launcher& launcher = *machine.launcher;
    landfall::AttemptAgreement& agreement = launcher.agreement;
    const LauncherPhase before = agreement.status().phase;
    for (int from = 0; from < count_; ++from) {
      auto& queue = link(from, index).queue;
      for (; !queue.empty() && queue.front().due <= now_; queue.pop_front()) {
        const auto& status = queue.front().status;
        machine.has_input = true;
        if (status && queue.front().badge.run != run_id(machine)) {
          agreement.note_gone(from);
          agreement.note_outsider(queue.front().badge);
          continue;
        }
        status ? agreement.receive(*status) : agreement.note_gone(from);
        if (status && !is_final(status->phase) && status->phase != LauncherPhase::done &&
            veterans_.contains(status->incarnation) && runs_[status->incarnation] == machine.run) {
          informed_.insert(agreement.status().incarnation);
        }
        if (status &&
            (status->phase == LauncherPhase::succeeded || status->phase == LauncherPhase::failed)) {
          informed_.erase(agreement.status().incarnation);
        }
      }
    }
    if (launcher.program != nullptr) run_ranks(machine);
    if (!std::exchange(machine.has_input, false) && now_ < agreement.deadline()) return;
    const std::uint64_t tag = agreement.status().tag;
    agreement.advance(now_);
    if (agreement.status().tag != tag && informed_.contains(agreement.status().incarnation)) {
      accepted_informed_.insert(agreement.status().incarnation);
    }
    if (const Status* news = agreement.take_announcement()) {
      send(index, std::make_shared<Status>(*news));
    }
    act_on_phase(index, before);
  }

  void act_on_phase(int index, LauncherPhase before) {
    Machine& machine = machines_[index];
    Launcher& launcher = *machine.launcher;
    Judge& judge = judges_[machine.run];
    const Status& status = launcher.agreement.status();
    if (status.run != 0) {
      // Under one id, a launcher that never saw its run begin cannot be told from one of the next.
      const int named = run_names_.try_emplace(status.run, newest_run_in(launcher)).first->second;
      // Only its id tells the next run from a launcher that returns to an unfinished job.
      if (named < machine.run && (must_succeed_ || !reuses_id_))
        throw Violation("runs: a launcher took an earlier run for its own");
      is_new_job_ |= named != machine.run;
      if (is_new_job_) return;
    }
    if (status.phase != before) {
      trace("{} enters phase {} with ballot {}, stored step {}: {}", index,
            static_cast<int>(status.phase), status.ballot, status.history.stored.step,
            status.cause);
    }
    ended_by_a_loss_ |= machine.run == 0 && launcher.agreement.is_over() &&
                        (status.is_in_doubt || status.cause.starts_with("the launcher of node") ||
                         status.cause.ends_with("has dropped out of the attempt"));
    if (status.phase == LauncherPhase::succeeded) {
      judge.on_launcher_success();
      result_.succeeded |= machine.run == 0;
    }
    // No signal is sent that would end the job, so only its own ranks can make it fail.
    if (status.phase == LauncherPhase::failed && !started_runs_.contains(machine.run)) {
      throw Violation("runs: a launcher took another run's failure for its own");
    }
    if (launcher.agreement.is_over()) {
      lose_memory(index, true);
      if (machine.run + 1 < std::ssize(judges_)) {
        ++machine.run;
        machine.boots_at = now_ + dice_.up_to(100ms);
      }
      return;
    }
    if (launcher.program != nullptr ||
        (status.phase != LauncherPhase::running && status.phase != LauncherPhase::ending)) {
      return;
    }
    const landfall::AttemptPlan& plan = launcher.agreement.plan();
    // If all launchers are new and have met none that ran the job, the user has begun a new one.
    const auto is_veteran = [&](std::uint64_t incarnation) {
      return veterans_.contains(incarnation) && runs_[incarnation] == machine.run;
    };
    is_new_job_ = std::ranges::any_of(veterans_, is_veteran) &&
                  std::ranges::all_of(plan.members,
                                      [&](const auto& member) {
                                        return member.launcher < rules_.places &&
                                               !is_veteran(member.incarnation) &&
                                               !accepted_informed_.contains(member.incarnation);
                                      }) &&
                  std::ranges::none_of(machines_, [&](const Machine& each) {
                    return each.launcher &&
                           is_veteran(each.launcher->agreement.status().incarnation) &&
                           !is_final(each.launcher->agreement.status().phase);
                  });
    started_runs_.insert(machine.run);
    launcher.program =
        &programs_.try_emplace(plan.tag, layout_, plan, judge, contents_).first->second;
    launcher.ledger.begin_attempt(status.history.place);
    launcher.program->start(status.history.place, index, launcher.ledger);
    launcher.stuck_since = launcher.reaped_at = launcher.works_until = kNever;
  }

  int newest_run_in(const Launcher& launcher) {
    int run = 0;
    for (const auto& member : launcher.agreement.plan().members) {
      run = std::max(run, runs_[member.incarnation]);
    }
    return run;
  }

  void run_ranks(Machine& machine) {
    Launcher& launcher = *machine.launcher;
    landfall::AttemptAgreement& agreement = launcher.agreement;
    Program& program = *launcher.program;
    const int place = agreement.status().history.place;
    if (launcher.reaped_at == kNever) {
      if (program.has_joined()) veterans_.insert(agreement.status().incarnation);
      using enum landfall::RankProgress;
      agreement.note_progress(program.has_finished() ? left
                              : program.has_joined() ? joined
                                                     : forming);
      program.compute(place, dice_);
      const bool is_stuck = program.has_joined() && !can_communicate(program);
      launcher.stuck_since = is_stuck ? std::min(launcher.stuck_since, now_) : kNever;
      if (is_stuck && !program.has_finished() && now_ > launcher.stuck_since + kSilence) {
        fail_ranks(machine, "a node was silent");
      }
      if (program.has_finished() && launcher.works_until == kNever) {
        launcher.works_until = now_ + dice_.up_to(work_);
      }
      const bool is_ending = agreement.status().phase == LauncherPhase::ending;
      if (!(is_ending || now_ >= launcher.works_until) || dice_.chance(0.5)) return;
      if (!is_ending) program.exit_well();
      program.kill(place);
      launcher.reaped_at = now_ + dice_.up_to(dice_.chance(0.05) ? 5s : 100ms);
    }
    if (now_ < launcher.reaped_at) return;
    launcher.ledger.end_attempt();
    // Ranks may blame anybody.
    agreement.note_reaped({.stored = launcher.ledger.stored(),
                           .holdings = launcher.ledger.holdings(),
                           .blamed_place = dice_.below(rules_.places + 1) - 1,
                           .ranks_have_left = program.has_finished()});
    launcher.program = nullptr;
    machine.has_input = true;
  }

  static void fail_ranks(Machine& machine, const std::string& cause) {
    Launcher& launcher = *machine.launcher;
    launcher.agreement.note_failure(cause);
    launcher.program->kill(launcher.agreement.status().history.place);
    machine.has_input = true;
  }

  void lose_memory(int index, bool is_noticed) {
    Launcher& launcher = *machines_[index].launcher;
    if (launcher.program != nullptr)
      launcher.program->kill(launcher.agreement.status().history.place);
    machines_[index].launcher.reset();
    machines_[index].paused_until = {};
    for (int from = 0; from < count_; ++from) link(from, index).queue.clear();
    if (is_noticed) send(index, nullptr);
  }

  /// Whether the last loss has been made good, and the next would leave enough who remember.
  bool may_lose_memory() {
    const bool runs = std::ranges::any_of(programs_, [&](const auto& entry) {
      return entry.second.commits() > 0 && can_communicate(entry.second);
    });
    if (runs && whole_since_ == kNever) whole_since_ = now_;
    const bool all_are_up = std::ranges::all_of(
        machines_, [](const Machine& machine) { return machine.launcher != nullptr; });
    return whole_since_ != kNever && all_are_up &&
           (rules_.places > rules_.spares + 1 ||
            (runs && now_ > std::max(whole_since_, calm_from_) + 3s));
  }

  /// Faults that come by chance almost never line up so: all of the job's own nodes reboot at once,
  /// while the spares that have taken over are paused.
  bool strike_outage() {
    const auto has_taken_over = [&](const Machine& spare) {
      return spare.launcher && veterans_.contains(spare.launcher->agreement.status().incarnation);
    };
    if (must_succeed_ ||
        std::none_of(machines_.begin() + rules_.places, machines_.end(), has_taken_over) ||
        !outage_dice_.chance(0.1)) {
      return false;
    }
    trace("outage");
    for (int index = 0; index < count_; ++index) {
      Machine& machine = machines_[index];
      if (index >= rules_.places) {
        machine.paused_until = now_ + outage_dice_.up_to(10s);
        continue;
      }
      if (machine.launcher) lose_memory(index, false);
      machine.boots_at = now_ + outage_dice_.up_to(500ms);
    }
    faults_left_ = 0;
    ++result_.faults;
    return true;
  }

  void strike() {
    if (strike_outage()) return;
    const int victim = dice_.below(count_);
    Machine& machine = machines_[victim];
    const Time until = now_ + dice_.up_to(dice_.chance(0.3) ? 2s : 10s);
    const int kind = dice_.below(6);
    next_fault_ = now_ + dice_.up_to(2 * mean_gap_);
    if (!machine.launcher) {
      --faults_left_;
      return;
    }
    if (kind >= 4 && must_succeed_ && !may_lose_memory()) return;
    trace("fault {} on {} until {}", kind, victim, until.time_since_epoch() / 1ms);
    --faults_left_;
    ++result_.faults;
    calm_from_ = std::max(calm_from_, until);
    if (kind == 0 && machine.launcher->program != nullptr) {
      if (!must_succeed_ || !machine.launcher->program->has_finished()) {
        fail_ranks(machine, "a rank crashed");
      }
    } else if (kind == 1) {
      machine.paused_until = until;
    } else if (kind == 2) {
      const std::uint64_t side = dice_.chance(0.5) ? dice_.next() : 1U << victim;
      cut(until, [&](int from, int to) { return (side >> from & 1) != (side >> to & 1); });
    } else if (kind == 3) {
      cut(until, [&](int, int) { return dice_.chance(0.2); });
    } else if (kind >= 4) {
      const Status& status = machine.launcher->agreement.status();
      has_lost_results_ |= judges_[0].have_ranks_left() && programs_.contains(status.history.tag) &&
                           programs_.at(status.history.tag).has_finished();
      if (kind == 4 && dice_.chance(0.5)) announce_shutdown(victim);
      lose_memory(victim, kind == 4);
      whole_since_ = kNever;
      const bool returns =
          must_succeed_ ? rules_.spares == 0 || faults_left_ > 0 : dice_.chance(0.8);
      if (returns) machine.boots_at = dice_.chance(0.3) ? now_ + 1ms : until;
    }
  }

  /// The launcher gets SIGTERM, reaps its ranks at once, and has its last word.
  void announce_shutdown(int index) {
    Launcher& launcher = *machines_[index].launcher;
    landfall::AttemptAgreement& agreement = launcher.agreement;
    agreement.note_shutdown();
    if (launcher.program != nullptr) {
      agreement.note_failure("interrupted");
      launcher.ledger.end_attempt();
      agreement.note_reaped({.stored = launcher.ledger.stored(),
                             .holdings = launcher.ledger.holdings(),
                             .ranks_have_left = launcher.program->has_finished()});
    }
    agreement.advance(now_);
    send(index, std::make_shared<Status>(agreement.status()));
  }

  void cut(Time until, const std::function<bool(int, int)>& is_hit) {
    for (int from = 0; from < count_; ++from) {
      for (int to = 0; to < count_; ++to) {
        if (from == to || !is_hit(from, to)) continue;
        link(from, to).cut_until = std::max(link(from, to).cut_until, until);
        if (dice_.chance(0.5)) link(from, to).queue.clear();
      }
    }
  }

  Dice dice_;
  Dice outage_dice_;  ///< Its own, so that other schedules stay as they are.
  bool traces_;
  bool must_succeed_;
  bool reuses_id_;  ///< Both runs have one id. Only a finished run is then kept apart.
  landfall::JobLayout layout_;
  landfall::AttemptRules rules_;
  int count_;
  std::vector<Machine> machines_;
  std::vector<Link> links_;
  std::vector<Judge> judges_;               ///< By run.
  std::map<std::uint64_t, int> runs_;       ///< By incarnation.
  std::map<std::uint64_t, int> run_names_;  ///< By what the launchers call them.
  std::set<int> started_runs_;
  Contents contents_;
  std::map<std::uint64_t, Program> programs_;  ///< By their plan's tag.
  std::set<std::uint64_t> veterans_;           ///< The incarnations whose ranks have joined a job.
  std::set<std::uint64_t> informed_;  ///< Those that have heard a veteran, and of no ending.
  std::set<std::uint64_t> accepted_informed_;  ///< And have accepted a plan since.
  int faults_left_;
  Duration mean_gap_;
  double slow_share_;
  Duration work_;  ///< The most that ranks take after leaving.
  Time now_;
  Time next_fault_;
  Time calm_from_;
  Time whole_since_ = kNever;
  bool is_new_job_ = false;
  bool has_lost_results_ = false;  ///< A member lost its memory after the ranks had left.
  bool ended_by_a_loss_ = false;   ///< A launcher ended for that, and for no other cause.
  Result result_;
};

}  // namespace

Result run_schedule(std::uint64_t seed, bool traces) { return World(seed, traces).run(); }

}  // namespace restart_sim
