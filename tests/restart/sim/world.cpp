#include "world.hpp"

#include <algorithm>

namespace restart_sim {
namespace {

using namespace std::chrono_literals;

/// Ranks that cannot reach each other give up forming after this.
constexpr Duration kJoinLimit = 20s;

std::string draw_layout(Dice& dice, int least_nodes) {
  std::string text = "1";
  for (int more = least_nodes - 1 + dice.below(4); more > 0; --more)
    text += dice.chance(0.5) ? ",1" : ",2";
  return text;
}

}  // namespace

World::World(Theme theme, bool has_followers, bool has_shutdowns, bool has_disks,
             std::uint64_t seed, bool traces)
    : theme_(theme),
      has_followers_(has_followers || theme == Theme::coordinators),
      has_shutdowns_(has_shutdowns || theme == Theme::rolling),
      has_disks_(has_disks),
      folder_{has_disks && seed / 4 % 2 == 0},
      dice_(seed),
      outage_dice_(~seed),
      vote_dice_(landfall::hash_of(seed)),
      traces_(traces),
      must_succeed_(theme == Theme::general || theme == Theme::slow ? seed % 2 == 0
                                                                    : theme != Theme::twins),
      reuses_id_(seed % 4 != 3),
      has_probes_(seed % 2 == 0),
      vouches_truly_(theme == Theme::twins && seed % 4 == 2),
      layout_(std::nullopt, draw_layout(dice_, theme == Theme::coordinators ? 8
                                               : has_followers              ? 3
                                                                            : 2)),
      rules_{layout_.nodes(),
             theme == Theme::coordinators ? 7 : dice_.below(std::min(layout_.nodes(), 3)),
             must_succeed_ || dice_.chance(0.8) ? 1000 : 1 + dice_.below(3), kSilence,
             must_succeed_ ? 120s : 20s},
      count_(rules_.places + rules_.spares + (theme == Theme::twins ? kTwins : 0)),
      machines_(count_),
      links_(count_ * count_),
      judges_(dice_.chance(0.3) && theme == Theme::general && !has_shutdowns && !has_disks ? 2 : 1,
              Judge(rules_.max_restarts)),
      faults_left_(1 + dice_.below(10)),
      mean_gap_(dice_.chance(0.5) ? 600ms : 4s),
      slow_share_(dice_.chance(0.5) ? 0 : 0.2 * dice_.fraction()),
      work_(dice_.chance(0.5) ? 0s : 8s) {
  for (int rank = 0; rank < rules_.places + rules_.spares; ++rank) {
    machines_[rank].rank = rank;
    machines_[rank].boots_at = now_ + dice_.up_to(500ms);
  }
  rules_.coordinators = rules_.places + rules_.spares;
  if (has_followers_) rules_.coordinators = 1 + dice_.below(std::min(3, rules_.coordinators - 2));
  if (theme == Theme::coordinators) faults_left_ = 3;
  if (theme == Theme::data) {
    rules_.max_restarts = faults_left_;
    judges_ = {Judge(rules_.max_restarts)};
  }
  if (theme == Theme::slow) {
    rules_.step_timeout = 5s;
    if (seed % 8 == 2 && rules_.spares > 0)
      machines_[rules_.places + seed / 8 % rules_.spares].is_broken = true;
    if (must_succeed_) rules_.max_restarts = 2;  // One for a hang, and one that moves leave unused.
    judges_ = {Judge(rules_.max_restarts)};
  }
  next_fault_ = now_ + 500ms + dice_.up_to(3s);
}

void World::let_run_long() {
  is_long_ = true;
  must_succeed_ = false;
  rules_.max_restarts = 1 + dice_.below(2);
  judges_ = {Judge(rules_.max_restarts)};
  judges_[0].renew_after_progress();
}

Result World::run() {
  trace("{}, {} spares", layout_.describe(), rules_.spares);
  while (!is_new_job_ && std::ranges::any_of(machines_, [](const Machine& machine) {
    return machine.launcher || machine.boots_at != kNever;
  })) {
    if (now_ > Time() + 15min) throw Violation("progress: a launcher never ended");
    now_ += 1ms + dice_.up_to(60ms);
    if (now_ >= next_fault_ && faults_left_ > 0) strike();
    Judge::on_attempts_alive(static_cast<int>(std::ranges::count_if(
        programs_, [](const auto& entry) { return !entry.second.machines().empty(); })));
    for (auto& [tag, program] : programs_) {
      if (can_communicate(program)) program.communicate(last_step());
    }
    if (rules_.slack > 0) judge_size();
    if (has_followers_) connect();
    for (int index = 0; index < count_ && !is_new_job_; ++index) run_machine(index);
  }
  if (must_succeed_ && !result_.succeeded && !(has_lost_results_ && ended_by_a_loss_))
    throw Violation("P8: a job that could go on did not");
  result_.attempts = static_cast<int>(programs_.size());
  for (const auto& [tag, size] : sizes_) result_.smaller_attempts += size < rules_.places ? 1 : 0;
  return result_;
}

bool World::can_communicate(const Program& program) {
  const std::vector<int> members = program.machines();
  if (members.empty() || !machines_[members.front()].launcher->may_start_ranks) return false;
  return std::ranges::all_of(members, [&](int from) {
    return machines_[from].paused_until <= now_ && std::ranges::all_of(members, [&](int to) {
             return std::max(link(from, to).cut_until, link(from, to).data_cut_until) <= now_;
           });
  });
}

landfall::RunId World::run_id(const Machine& machine) const {
  return {reuses_id_ ? "run" : fmt::format("run.{}", machine.run)};
}

void World::send(int from, const std::shared_ptr<const Status>& status) {
  for (int to = 0; to < count_; ++to) send(from, to, status);
}

void World::send(int from, int to, const std::shared_ptr<const Status>& status) {
  Link& line = link(from, to);
  // TCP carries over a short cut what was sent into it.
  if (to == from || !machines_[to].launcher || line.cut_until > now_ + kSilence) return;
  if (has_followers_ && !line.is_open) return;
  const Machine& sender = machines_[from];
  const landfall::AttemptAgreement& agreement = sender.launcher->agreement;
  const bool abridges =
      status && agreement.is_follower(machines_[to].launcher->agreement.status().id());
  const Duration delay = dice_.up_to(dice_.chance(slow_share_) ? 800ms : 5ms);
  line.queue.push_back({std::max(now_, line.cut_until) + delay,
                        abridges ? std::make_shared<Status>(abridge(*status)) : status,
                        {run_id(sender), sender.rank, agreement.runs().stage()},
                        agreement.status().id()});
}

void World::connect() {
  const auto wants = [&](int one, int other) {
    const landfall::Wanted& wanted = machines_[one].launcher->agreement.wanted();
    const int rank = machines_[other].rank;
    return wanted.is_all || wanted.urgent.contains(rank) || wanted.sought.contains(rank);
  };
  for (int from = 0; from < count_; ++from) {
    for (int to = 0; to < count_; ++to) {
      Link& line = link(from, to);
      const bool has_ends = machines_[from].launcher && machines_[to].launcher;
      if (has_ends && (wants(from, to) || wants(to, from))) line.wanted_until = now_ + 3s;
      const bool is_blocked = std::max({line.cut_until, machines_[from].paused_until,
                                        machines_[to].paused_until}) > now_;
      if (!has_ends || now_ >= line.wanted_until || (!line.is_open && is_blocked)) {
        line.is_open = false;
        line.opens_at = kNever;
      } else if (line.opens_at == kNever) {
        line.opens_at = now_ + dice_.up_to(dice_.chance(slow_share_) ? 800ms : 5ms);
      } else if (now_ >= line.opens_at && !std::exchange(line.is_open, true)) {
        send(from, to, std::make_shared<Status>(machines_[from].launcher->agreement.status()));
      }
    }
  }
}

void World::deliver(int index, int from, const Message& message) {
  Machine& machine = machines_[index];
  landfall::AttemptAgreement& agreement = machine.launcher->agreement;
  const auto& status = message.status;
  machine.has_input = true;
  landfall::LauncherId& occupant = machine.launcher->occupants[{from, message.sender.launcher}];
  if (!status || message.badge.run != run_id(machine)) {
    if (occupant.incarnation != 0) agreement.note_dead(occupant);
    if (status) agreement.runs().note_outsider(message.badge);
    return;
  }
  agreement.receive(*status);
  if (occupant.incarnation != 0 && occupant != message.sender) agreement.note_displaced(occupant);
  occupant = message.sender;
  if (!is_final(status->phase) && status->phase != LauncherPhase::done &&
      veterans_.contains(status->incarnation) && runs_[status->incarnation] == machine.run) {
    informed_.insert(agreement.status().incarnation);
  }
  if (status->phase == LauncherPhase::succeeded || status->phase == LauncherPhase::failed) {
    informed_.erase(agreement.status().incarnation);
    if (theme_ == Theme::twins) told_of_outcome_.insert(agreement.status().incarnation);
  }
}

void World::boot(int index) {
  Machine& machine = machines_[index];
  machine.boots_at = kNever;
  const auto is_any = [&](const std::function<bool(const Machine&)>& is_so) {
    return std::ranges::any_of(machines_,
                               [&](const Machine& each) { return each.launcher && is_so(each); });
  };
  if (vouches_truly_) {
    // The word must stay true for as long as a launcher gives it.
    if (is_any([&](const Machine& each) { return each.rank == machine.rank; }) &&
        is_any([](const Machine& each) { return each.launcher->agreement.status().vouches; })) {
      return;
    }
    replace_twins_of(machine);
    machine.vouches = !is_any([](const Machine& each) { return each.launcher->is_replaced; });
  }
  trace("{} boots{}", index, machine.vouches ? " and vouches" : "");
  const std::uint64_t incarnation = dice_.next();
  runs_[incarnation] = machine.run;
  machine.has_dead_disk &= incarnation % 3 != 0;
  // NOLINTNEXTLINE(modernize-make-unique): it cannot be moved, and has no constructor.
  machine.launcher.reset(
      new Launcher{{rules_for_launcher(),
                    {machine.rank, incarnation, machine.record, machine.vouches, machine.trace},
                    run_id(machine),
                    now_},
                   {layout_, rules_.places}});
  machine.launcher->ledger.on_store(
      std::bind_front(&landfall::TraceKeeper::note_stored, &machine.launcher->agreement.traces()));
  if (is_long_) {
    landfall::AttemptAgreement& agreement = machine.launcher->agreement;
    machine.launcher->ledger.on_store([&agreement](const landfall::Checkpoint& stored) {
      agreement.budget().note_stored(stored);
      agreement.traces().note_stored(stored);
    });
    machine.launcher->ledger.on_confirm(
        std::bind_front(&landfall::RestartBudget::note_confirmed, &agreement.budget()));
  }
  machine.launcher->busy_at = machine.launcher->booted_at = now_;
  for (int other = 0; other < count_; ++other)
    link(index, other).is_open = link(other, index).is_open = false;
}

void World::replace_twins_of(const Machine& machine) {
  for (const Machine& each : machines_) {
    if (each.launcher && each.rank == machine.rank && &each != &machine)
      each.launcher->is_replaced = true;
  }
}

bool World::is_checkpoint_held() const {
  std::map<std::pair<State, std::uint64_t>, std::set<std::int64_t>> ranks;
  for (const Machine& machine : machines_) {
    if (!machine.launcher) continue;
    const landfall::Ledger& ledger = machine.launcher->ledger;
    for (const landfall::Holding& holding : ledger.holdings()) {
      for (const auto& [maker, deposit] : ledger.deposits_of(holding.origin)) {
        for (const auto& [piece, file] : deposit) {
          if (contents_[piece.offset] == piece.checksum && judges_[0].allows(piece.checksum))
            ranks[{piece.checksum, piece.bytes}].insert(piece.rank);
        }
      }
    }
  }
  return std::ranges::any_of(
      ranks, [&](const auto& entry) { return entry.second.size() == entry.first.second; });
}

bool World::is_calm() const {
  const Time since = now_ - kSilence;
  return std::ranges::max_element(links_, {}, &Link::cut_until)->cut_until < since &&
         std::ranges::max_element(machines_, {}, &Machine::paused_until)->paused_until < since;
}

void World::run_machine(int index) {
  Machine& machine = machines_[index];
  if (now_ >= machine.boots_at) boot(index);
  if (!machine.launcher || now_ < machine.paused_until) return;
  Launcher& launcher = *machine.launcher;
  landfall::AttemptAgreement& agreement = launcher.agreement;
  const LauncherPhase before = agreement.status().phase;
  for (int from = 0; from < count_; ++from) {
    auto& queue = link(from, index).queue;
    for (; !queue.empty() && queue.front().due <= now_; queue.pop_front())
      deliver(index, from, queue.front());
  }
  if (has_followers_ || theme_ == Theme::data) probe(index);
  if (agreement.status().is_well())
    well_at_[agreement.status().tag][agreement.status().incarnation] = now_;
  if (launcher.program != nullptr) run_ranks(machine);
  hand_on(index);
  if (has_disks_) write_to_disk(machine);
  if (!std::exchange(machine.has_input, false) && now_ < agreement.deadline()) return;
  const std::uint64_t tag = agreement.status().tag;
  agreement.advance(now_);
  machine.record = agreement.status().vote;
  launcher.may_start_ranks =
      agreement.status().phase != LauncherPhase::idle && agreement.status().tag == tag &&
      (launcher.may_start_ranks ||
       (launcher.program != nullptr && agreement.votes().has_settled_votes()));
  if (agreement.status().tag != tag && informed_.contains(agreement.status().incarnation)) {
    accepted_informed_.insert(agreement.status().incarnation);
  }
  if (const Status* news = agreement.take_announcement()) {
    send(index, as_received(*news));
  }
  act_on_phase(index, before);
}

void World::probe(int index) {
  landfall::AttemptAgreement& agreement = machines_[index].launcher->agreement;
  landfall::ProbeResults results{.is_conclusive = true};
  if (theme_ == Theme::data && has_probes_ && agreement.status().run != 0) {
    for (const landfall::ProbeTarget& target : agreement.links().probe_targets()) {
      if (link(index, target.id.launcher).data_cut_until > now_)
        results.unreachable.push_back(target.id.incarnation);
    }
  }
  agreement.links().note_data_network(std::move(results));
}

void World::act_on_phase(int index, LauncherPhase before) {
  Machine& machine = machines_[index];
  Launcher& launcher = *machine.launcher;
  const Status& status = launcher.agreement.status();
  if (status.run != 0) {
    // Under one id, a launcher that never saw its run begin cannot be told from one of the next.
    const int named = run_names_.try_emplace(status.run, newest_run_in(launcher)).first->second;
    // Only its id tells the next run from a launcher that returns to an unfinished job.
    if (named < machine.run && (must_succeed_ || !reuses_id_))
      throw Violation("runs: a launcher took an earlier run for its own");
    // Otherwise it is a successor to the others, and is judged as one.
    machine.run = runs_[status.incarnation] = named;
  }
  Judge& judge = judges_[machine.run];
  if (status.phase != before) {
    trace("{} enters phase {} with ballot {}, stored step {}: {}", index,
          static_cast<int>(status.phase), status.ballot, status.history.stored.step, status.cause);
  }
  if (theme_ == Theme::twins) judge_loss(launcher);
  judge_catching_up(launcher);
  judge_calls(launcher);
  ended_by_a_loss_ |= machine.run == 0 && launcher.agreement.is_over() &&
                      (status.is_in_doubt || status.cause.starts_with("the launcher of node") ||
                       status.cause.ends_with("has dropped out of the attempt"));
  if (status.phase == LauncherPhase::succeeded) {
    judge.on_launcher_success();
    result_.succeeded |= machine.run == 0;
  }
  judge_limit(status, before, judge);
  // No signal is sent that would end the job, so only its own ranks can make it fail.
  if (status.phase == LauncherPhase::failed && !started_runs_.contains(machine.run)) {
    throw Violation("runs: a launcher took another run's failure for its own");
  }
  if (launcher.agreement.is_over()) return exit_launcher(index);
  if (launcher.program != nullptr ||
      (status.phase != LauncherPhase::running && status.phase != LauncherPhase::ending)) {
    return;
  }
  const landfall::AttemptPlan& plan = launcher.agreement.plan();
  // If all launchers are new and have met none that ran the job, the user has begun a new one.
  const auto is_veteran = [&](std::uint64_t incarnation) {
    return veterans_.contains(incarnation) && runs_[incarnation] == machine.run;
  };
  // With twins the old job may live on behind a cut, where nothing can tell the new one of it.
  // That job may even be one whose ranks have yet to join.
  const bool is_all_twins = theme_ == Theme::twins && !programs_.empty() &&
                            std::ranges::none_of(plan.members, [&](const auto& member) {
                              return planned_.contains(member.incarnation);
                            });
  for (const auto& member : plan.members) planned_.insert(member.incarnation);
  is_new_job_ = plan.is_first && (is_all_twins || std::ranges::any_of(veterans_, is_veteran)) &&
                std::ranges::all_of(plan.members,
                                    [&](const auto& member) {
                                      return member.launcher < rules_.places &&
                                             !is_veteran(member.incarnation) &&
                                             (!accepted_informed_.contains(member.incarnation) ||
                                              told_of_outcome_.contains(member.incarnation));
                                    }) &&
                std::ranges::none_of(machines_, [&](const Machine& each) {
                  return theme_ != Theme::twins && each.launcher &&
                         is_veteran(each.launcher->agreement.status().incarnation) &&
                         !is_final(each.launcher->agreement.status().phase);
                });
  if (is_new_job_) judge_new_job(plan);
  if (std::ssize(plan.members) <
      (plan.is_first && plan.base.names.empty() ? rules_.places : rules_.least_places()))
    throw Violation("size: an attempt had too few nodes");
  judge_links(index, plan);
  replace_twins_of(machine);
  started_runs_.insert(machine.run);
  launcher.program =
      &programs_.try_emplace(plan.tag, layout_, plan, judge, contents_, folder_).first->second;
  launcher.ledger.begin_attempt(status.history.place);
  launcher.program->start(status.history.place, index, launcher.ledger);
  launcher.stuck_since = launcher.reaped_at = launcher.works_until = kNever;
}

void World::exit_launcher(int index) {
  Machine& machine = machines_[index];
  if (machine.launcher->agreement.status().is_leaving && (must_succeed_ || dice_.chance(0.8)))
    machine.boots_at = now_ + dice_.up_to(theme_ == Theme::rolling ? 300ms : 10s);
  const landfall::AttemptAgreement& agreement = machine.launcher->agreement;
  was_user_told_ |= agreement.status().phase != LauncherPhase::left ||
                    agreement.status().has_given_up() ||
                    agreement.leaving().last_checkpoint().exists();
  const bool leaves_trace = agreement.traces().leaves_trace();
  lose_memory(index, true);
  if (!leaves_trace) machine.trace = {};
  if (machine.run + 1 < std::ssize(judges_)) {
    ++machine.run;
    machine.boots_at = now_ + dice_.up_to(100ms);
  }
}

void World::judge_links(int index, const landfall::AttemptPlan& plan) {
  // Links die only while an attempt runs, so the probes have found them before the next.
  for (const auto& member : plan.members) {
    if (theme_ == Theme::data && has_probes_ && link(index, member.launcher).data_cut_until > now_)
      throw Violation("data: an attempt began across a link that was known to be dead");
  }
}

void World::judge_limit(const Status& status, LauncherPhase before, const Judge& judge) const {
  if (status.cause.find("no restart is left") != status.cause.rfind("no restart is left"))
    throw Violation("message: a launcher gave its reason twice");
  // A launcher that has stored a third checkpoint has seen the second confirmed.
  if (is_long_ && before != LauncherPhase::failed &&
      status.cause.find("no restart is left") != std::string::npos &&
      status.history.stored.id.ballot == status.ballot && status.history.stored.id.sequence > 2 &&
      judge.has_passed_all_earlier_attempts(status.history.stored.step - 1))
    throw Violation("limit: a job gave up after progress");
}

void World::judge_size() {
  const Program* program = running_program();
  const std::vector<int> members = program != nullptr ? program->machines() : std::vector<int>();
  const auto is_unused = [&](const Machine& machine) {
    const landfall::AttemptAgreement& first = machines_[members.front()].launcher->agreement;
    return machine.launcher && machine.run == machines_[members.front()].run &&
           !is_final(machine.launcher->agreement.status().phase) &&
           !first.plan().barred.contains(machine.rank) &&
           landfall::place_in(first.plan(), machine.rank) < 0;
  };
  const bool is_undersized = must_succeed_ && theme_ == Theme::general && program != nullptr &&
                             !program->has_finished() && std::ssize(members) < rules_.places &&
                             is_calm() && std::ranges::any_of(machines_, is_unused);
  undersized_since_ = is_undersized ? std::min(undersized_since_, now_) : kNever;
  if (is_undersized && now_ > undersized_since_ + 10s)
    throw Violation("size: the job did not grow when a machine had returned");
}

void World::judge_loss(Launcher& launcher) {
  const Status& status = launcher.agreement.status();
  if (launcher.program != nullptr) launcher.busy_at = now_;
  // Those that follow the first repeat its words.
  if (launcher.agreement.is_over() && status.cause.find("is lost") != std::string::npos &&
      losses_.insert(status.cause).second &&
      (now_ < launcher.busy_at + rules_.patience - 1s || (is_calm() && !result_.succeeded)) &&
      is_checkpoint_held()) {
    throw Violation("lost: a checkpoint was given up while its holders lived");
  }
}

void World::judge_catching_up(Launcher& launcher) {
  const Status& status = launcher.agreement.status();
  if (status.is_well()) well_at_[status.tag][status.incarnation] = now_;
  if (status.is_well())
    sizes_[status.tag] = static_cast<int>(launcher.agreement.plan().members.size());
  if (!status.caught_up || std::exchange(launcher.was_caught_up, true) ||
      status.history.ballot != 0)
    return;
  const auto has_run_since = [&](const auto& attempt) {
    return std::ranges::count_if(attempt.second, [&](const auto& member) {
             return member.second >= launcher.booted_at;
           }) == sizes_[attempt.first];
  };
  if (std::ranges::none_of(well_at_, has_run_since))
    throw Violation("runs: a launcher took an attempt for current that had ended before its start");
}

void World::judge_calls(const Launcher& launcher) const {
  const Status& status = launcher.agreement.status();
  const auto& members = launcher.agreement.plan().members;
  const bool may_call_all =
      status.history.place == 0 || 2 * std::ssize(status.heard) > rules_.places + rules_.spares ||
      is_final(status.phase) || (!members.empty() && members.front().id() == status.id()) ||
      rules_.succession().is_standing(status.launcher);
  const landfall::Wanted& wanted = launcher.agreement.wanted();
  if ((wanted.is_all && !may_call_all) ||
      std::ssize(wanted.urgent) + std::ssize(wanted.sought) > rules_.coordinators + 5)
    throw Violation("growth: a follower called more than a few launchers");
}

int World::newest_run_in(const Launcher& launcher) {
  int run = 0;
  for (const auto& member : launcher.agreement.plan().members) {
    run = std::max(run, runs_[member.incarnation]);
  }
  return run;
}

void World::run_ranks(Machine& machine) {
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
    if (program.has_lost_checkpoint()) agreement.note_interrupt("the restore has failed");
    if (program.has_lost_checkpoint()) fail_ranks(machine, "the restore has failed");
    if (theme_ == Theme::slow) follow_pace(machine);
    if (agreement.pace().is_shrunk()) {
      program.wish_to_move(place, agreement.pace().wants_to_grow());
      if (program.has_stopped_to_move()) agreement.note_failure("machines have returned");
    }
    const bool is_stuck =
        (program.has_joined() || theme_ == Theme::data) && !can_communicate(program);
    launcher.stuck_since = is_stuck ? std::min(launcher.stuck_since, now_) : kNever;
    if (is_stuck && !program.has_finished() &&
        now_ > launcher.stuck_since + (program.has_joined() ? kSilence : kJoinLimit)) {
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
  if (program.has_stopped_to_move() && !agreement.pace().is_shrunk() &&
      program.first_to_ask() == machine.rank) {
    machine.was_left = true;
    last_left_ = machine.rank;
    if (!unhelped_places_.insert(place).second && must_succeed_)
      throw Violation("move: one that had not helped was repeated");
  }
  // Ranks may blame anybody. The judge of moves takes every spare for sound, so there only
  // those do that have joined.
  const bool blames = theme_ != Theme::slow || !must_succeed_ || program.has_joined();
  agreement.note_reaped({.stored = launcher.ledger.stored(),
                         .holdings = launcher.ledger.holdings(),
                         .blamed_place = blames ? dice_.below(program.nodes() + 1) - 1 : -1,
                         .ranks_have_left = program.has_finished(),
                         .have_started = launcher.may_start_ranks || program.has_joined(),
                         .have_joined = program.has_joined(),
                         .saw_silence = theme_ == Theme::data,
                         .have_stopped_to_move = program.has_stopped_to_move(),
                         .asked_to_move = program.asked_to_move(place)});
  launcher.program = nullptr;
  machine.has_input = true;
}

void World::fail_ranks(Machine& machine, const std::string& cause) {
  Launcher& launcher = *machine.launcher;
  launcher.agreement.note_failure(cause);
  launcher.program->kill(launcher.agreement.status().history.place);
  machine.has_input = true;
}

void World::lose_memory(int index, bool is_noticed) {
  Launcher& launcher = *machines_[index].launcher;
  if (launcher.program != nullptr)
    launcher.program->kill(launcher.agreement.status().history.place);
  if (is_noticed) send(index, nullptr);
  // Most of the votes may leave at once, and the job needs them back.
  const bool keeps_vote = has_shutdowns_ && must_succeed_ && launcher.agreement.status().is_leaving;
  if (has_disks_) machines_[index].trace = launcher.agreement.status().trace;
  machines_[index].launcher.reset();
  machines_[index].paused_until = {};
  if (!is_noticed || (vote_dice_.chance(0.2) && !keeps_vote)) reboot(machines_[index]);
  // Only two nodes without a spare may need the operator's word for a single loss.
  if (!keeps_vote)
    machines_[index].vouches = must_succeed_ ? count_ == 2 && machines_[index].record.run == 0
                                             : theme_ == Theme::general && vote_dice_.chance(0.5);
  for (int from = 0; from < count_; ++from) link(from, index).queue.clear();
}

}  // namespace restart_sim
