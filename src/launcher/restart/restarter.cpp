#include "launcher/restart/restarter.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <future>

#include "base/clock.hpp"
#include "launcher/restart/attempt_agreement.hpp"
#include "launcher/restart/attempt_line.hpp"
#include "launcher/restart/data_probe.hpp"
#include "launcher/restart/fence.hpp"
#include "launcher/restart/handover.hpp"
#include "launcher/restart/legacy.hpp"
#include "launcher/restart/notices.hpp"
#include "launcher/restart/standard_input.hpp"
#include "launcher/supervisor.hpp"

namespace landfall {
namespace {

using namespace std::chrono_literals;

/// Fields: an encoded Status.
constexpr const char* kStatusMessage = "status";
/// While other threads free memory, check the input or print.
constexpr Duration kWorkPoll = 2ms;
constexpr Duration kTimeToCallAgain = 5s;
constexpr Duration kShortestBackoff = 500ms;
constexpr Duration kLongestBackoff = 60s;
/// A pass looks at every peer, so one for each message would cost the square of their number.
constexpr Duration kPauseForEachPeer = 80us;

/// The least time from one attempt's start to the next. A fault of the machine or the file system
/// often passes, and would use up all restarts in a second.
Duration backoff_before(const AttemptPlan& plan) {
  const int in_a_row = plan.restarts - plan.headway.forgiven;
  if (plan.is_retry || in_a_row < 2) return {};
  return std::min<Duration>(kShortestBackoff * (1 << std::min(in_a_row - 2, 10)), kLongestBackoff);
}

/// A rank that has left its job still needs the other nodes until MPI_Finalize has returned.
RankProgress progress_of(const Launch& launch, const Outcome& outcome) {
  int in_a_job = 0;
  bool is_in_mpi = false;
  for (int rank = launch.first_rank(); rank < launch.end_rank(); ++rank) {
    in_a_job += outcome.is_in_a_job(rank) ? 1 : 0;
    is_in_mpi |= outcome.is_in_mpi(rank);
  }
  if (in_a_job < launch.own_ranks() && !outcome.have_all_left_but(in_a_job))
    return RankProgress::forming;
  return in_a_job > 0 || is_in_mpi ? RankProgress::joined : RankProgress::left;
}

/// A launcher that runs all nodes is the only member, and needs no spare.
AttemptRules rules_for(const Launch& launch, const Settings& settings) {
  return {.places = launch.seat ? launch.layout.nodes() : 1,
          .spares = launch.seat ? launch.restarts.spare_nodes : 0,
          .max_restarts = launch.restarts.max_restarts,
          .silence = settings.silence,
          .patience = settings.startup_timeout,
          .has_fixed_ports = settings.port != 0,
          .has_disk = !settings.checkpoint_dir.empty(),
          .step_timeout = launch.restarts.step_timeout,
          .slack = launch.seat && launch.restarts.min_nodes != 0
                       ? launch.layout.nodes() - launch.restarts.min_nodes
                       : 0};
}

Launch at_place(Launch launch, const AttemptPlan& plan, int place) {
  if (!launch.seat) return launch;
  launch.seat->node = place;
  launch.layout = launch.layout.first_nodes(static_cast<int>(plan.members.size()));
  return launch;
}

class Restarter {
 public:
  Restarter(const Launch& launch, const Settings& settings, const Spawner& spawner,
            const std::optional<Meeting>& meeting, EventLoop& loop, KeeperSignals& signals)
      : launch_(launch),
        settings_(settings),
        spawner_(spawner),
        loop_(loop),
        signals_(signals),
        rules_(rules_for(launch, settings)),
        legacy_(meeting ? std::make_optional<Legacy>(*meeting, launch.own_node(), clock_now())
                        : std::nullopt),
        agreement_(rules_,
                   {.launcher = launch.own_node(),
                    .incarnation = draw_number(),
                    .inherited = legacy_ ? legacy_->vote() : Vote{},
                    .vouches = launch.restarts.predecessor_is_dead,
                    .trace = legacy_ ? legacy_->trace() : RunTrace{}},
                   launch.seat ? launch.seat->run : RunId{}, clock_now()),
        input_(settings.startup_timeout, meeting ? kShutdownSpread : 0s),
        checkpoints_(launch, rules_.places, input_) {
    checkpoints_.ledger().on_store(std::bind_front(&Restarter::note_stored, this));
    checkpoints_.on_unheld([this](const Checkpoint& confirmed) {
      note_stored(confirmed);
      agreement_.budget().note_unheld(confirmed);
    });
    checkpoints_.ledger().on_confirm(
        std::bind_front(&RestartBudget::note_confirmed, &agreement_.budget()));
    if (!meeting) return;
    mesh_.emplace(party_of(launch, settings), agreement_.status().incarnation, *meeting, loop);
    probe_.emplace(agreement_.status().incarnation, settings, *meeting);
    handover_.emplace(*mesh_, agreement_, checkpoints_, settings.silence + kCallingAgain);
  }

  int run() {
    for (advance(clock_now()); !agreement_.is_over(); advance(clock_now())) wait();
    if (mesh_ &&
        (phase() == LauncherPhase::succeeded || agreement_.traces().has_refused_lost_run()))
      take_leave();
    if (legacy_) legacy_->close(agreement_);
    legacy_.reset();  // Before the port is free for a successor.
    if (mesh_) mesh_->finish();
    return conclude();
  }

 private:
  struct Attempt {
    Attempt(Restarter& owner, const AttemptPlan& plan, int place)
        : launch(at_place(owner.launch_, plan, place)),
          line(plan, place, owner.settings_.startup_timeout, owner.mesh_ ? &*owner.mesh_ : nullptr),
          supervisor(launch, owner.settings_, owner.spawner_, line, &owner.checkpoints_),
          fence(owner.agreement_, supervisor) {}

    Launch launch;
    AttemptLine line;
    Supervisor supervisor;
    AttemptFence fence;
    bool holds_start = false;  ///< For votes, old ranks, the input and the line about the restart.
    std::future<void> line_is_written;
    bool is_reaped = false;
    bool lacked_card = false;  ///< As it failed.
    Time next_look;            ///< At whether the job is suspended.
    Time cancels_at = kNever;  ///< A rank was interrupted, but not this launcher so far.
  };

  LauncherPhase phase() const { return agreement_.status().phase; }
  bool would_undo_move() {
    return agreement_.status().history.would_undo_move(checkpoints_.ledger().stored());
  }
  /// Whether the program may fail only for where it now runs.
  bool is_on_trial() {
    return would_undo_move() ||
           agreement_.status().history.is_size_on_trial(checkpoints_.ledger().stored());
  }

  void note_stored(const Checkpoint& stored) {
    agreement_.budget().note_stored(stored);
    if (!legacy_) return;
    agreement_.traces().note_stored(stored);
    legacy_->keep(agreement_.status().trace);
  }

  void wait() {
    const Time since = clock_now();
    Time deadline = agreement_.deadline();
    if (mesh_) deadline = std::min({deadline, mesh_->deadline(), probe_->deadline()});
    if (attempt_ && attempt_->is_reaped) deadline = std::min(deadline, since + kWorkPoll);
    if (attempt_ && attempt_->holds_start)
      deadline = std::min(deadline, std::max(since + kWorkPoll, starts_at_));
    if (attempt_ && !attempt_->is_reaped)
      deadline = std::min({deadline, attempt_->supervisor.deadline(), attempt_->fence.deadline()});
    const int ranks_fd = attempt_ ? attempt_->supervisor.fd() : -1;
    loop_.wait({signals_.fd(), probe_ ? probe_->fd() : -1, ranks_fd}, deadline);
    if (mesh_) let_news_gather(since, ranks_fd);
  }

  /// Signals and ranks end the pause, and probes are answered during it.
  void let_news_gather(Time since, int ranks_fd) {
    const auto peers = static_cast<int>(std::max(mesh_->lines(), probe_->targets()));
    const auto milliseconds_left = [&] {
      return static_cast<int>((since + peers * kPauseForEachPeer - clock_now()) / 1ms);
    };
    std::array<pollfd, 3> fds{
        {{probe_->fd(), POLLIN, 0}, {signals_.fd(), POLLIN, 0}, {ranks_fd, POLLIN, 0}}};
    if (milliseconds_left() <= 0) return;
    for (int left = 0; (left = milliseconds_left()) > 0 && fds[1].revents + fds[2].revents == 0;) {
      ::poll(fds.data(), fds.size(), left);
      probe_->receive(clock_now());
    }
    loop_.wait({}, clock_now());
  }

  /// A member that has not heard this one's last word would wait for it.
  void take_leave() {
    const Time latest = clock_now() + kTimeToCallAgain;
    while (interrupt_ == 0 && clock_now() < latest && mesh_->owes_news(clock_now())) {
      wait();
      advance(clock_now());
    }
  }

  void advance(Time now) {
    while (const auto signal = signals_.next()) handle_signal(*signal, now);
    if (mesh_) handle(mesh_->receive(now), now);
    if (probe_) probe_data_network(now);
    if (attempt_) supervise(now);
    agreement_.advance(now);
    if (handover_) handover_->follow_attempt(now);
    if (attempt_ && mesh_) attempt_->fence.advance(now);
    if (legacy_)
      legacy_->advance(agreement_, *mesh_, attempt_ && attempt_->supervisor.has_started_ranks(),
                       now);
    adviser_.advance(agreement_, rules_, now);
    // As a node's keeper does. The kernel hangs up on a stopped group once its last rank is gone.
    if (agreement_.status().run != 0 && phase() == LauncherPhase::idle && ::getpgrp() != ::getpid())
      ::setpgid(0, 0);
    if (mesh_) mesh_->set_may_be_ending(phase() != LauncherPhase::running);
    if (mesh_) mesh_->show_stage(agreement_.runs().stage(), agreement_.status().known_run());
    // Before the ranks start, which takes a while.
    if (const Status* status = agreement_.take_announcement(); status != nullptr && mesh_)
      announce(mesh_->listeners(), std::exchange(announced_roll_, status->roll) != status->roll);
    if (handover_) handover_->advance();
    if (mesh_) mesh_->connect(handover_->wanted(), now);
    if (!attempt_ && agreement_.status().has_ranks()) begin_attempt(now);
    if (attempt_ && phase() == LauncherPhase::ending) {
      attempt_->supervisor.fail(agreement_.status().cause);
      if (agreement_.budget().may_restart()) attempt_->supervisor.expect_restart(now);
      if (agreement_.budget().may_restart()) checkpoints_.expect_restart();
      // Ranks that are stuck get no error, so they would only sit out their grace.
      if (agreement_.status().is_stalled && agreement_.status().cause.ends_with("(--step-timeout)"))
        attempt_->supervisor.kill_ranks(now);
    }
  }

  void announce(const std::vector<LauncherId>& listeners, bool with_roll) {
    const Status& status = agreement_.status();
    std::map<bool, Fields> forms;
    for (const LauncherId& id : listeners) {
      const bool is_follower = agreement_.is_follower(id);
      Fields& fields = forms[is_follower];
      if (fields.empty())
        fields = {kStatusMessage, encode(is_follower ? abridge(status) : status, with_roll)};
      mesh_->send(id, fields);
    }
  }

  void probe_data_network(Time now) {
    std::vector<ProbeTarget> targets = agreement_.links().probe_targets();
    for (ProbeTarget& each : targets) {
      if (each.addresses.empty()) each.addresses = mesh_->ways_to(each.id);
    }
    std::erase_if(targets, [](const ProbeTarget& each) { return each.addresses.empty(); });
    probe_->advance(targets, agreement_.links().needs_results(), now);
    agreement_.links().note_data_network(probe_->results());
  }

  /// The next plan must know whether the data network is what has failed.
  bool awaits_probe() const {
    return probe_ && phase() == LauncherPhase::ending && interrupt_ == 0 &&
           !probe_->results().is_conclusive;
  }

  void handle_signal(const ReceivedSignal& signal, Time now) {
    if (attempt_) attempt_->supervisor.handle_signal(signal, now);
    if (signal.number == SIGUSR1) agreement_.note_stop_request();
    if (signal.number == SIGCHLD || signal.number == SIGUSR1 || signal.number == SIGUSR2) return;
    interrupt_ = signal.number;
    // Whoever cancels a job with SIGTERM sends it to every launcher. Ranks that answer it with a
    // checkpoint may get a restart back.
    if (signal.number != SIGINT && mesh_ &&
        (agreement_.budget().may_run_again() || phase() == LauncherPhase::running)) {
      input_.note_shutdown();
      agreement_.leaving().note_shutdown();
    } else {
      cancel_run();
    }
  }

  void cancel_run() { agreement_.note_interrupt("interrupted by " + signal_name(interrupt_)); }

  void handle(const Mesh::News& news, Time now) {
    // Once the job has run here, whoever refuses this launcher is the stranger.
    if (!news.refusal.empty() && agreement_.status().run == 0) {
      throw Error(Code::startup, "job failed: " + news.refusal);
    }
    if (news.has_lost_name) agreement_.note_lost_name();
    for (const auto& [sender, fields] : news.messages) {
      if (is_message(fields, kStatusMessage, 1)) {
        auto status = reader_.read(fields[1]);
        if (status && status->id() == sender) agreement_.receive(std::move(*status));
      } else if (fields.size() > 3 && fields.front() == AttemptLine::kEnvelope) {
        // Other members may have started a moment sooner.
        if (attempt_) attempt_->line.deliver(sender, fields, now);
        if (phase() == LauncherPhase::accepted) early_.emplace_back(sender, fields);
      } else {
        handover_->deliver(sender, fields);
      }
    }
    for (const LauncherId& id : news.dead) agreement_.note_dead(id);
    for (const LauncherId& id : news.displaced) agreement_.note_displaced(id);
    if (agreement_.runs().gives_way()) {
      throw Error(Code::startup,
                  fmt::format("job failed: another launcher has already joined with --node-rank {}",
                              agreement_.status().launcher));
    }
    if (agreement_.runs().lacks_the_disk()) {
      throw Error(Code::startup,
                  "the launchers of this run have --checkpoint-dir, and this one has none. Start "
                  "it again with that option");
    }
    for (const Badge& outsider : news.outsiders) agreement_.runs().note_outsider(outsider);
    for (const LauncherId& id : news.reached) handover_->repeat_for(id);
    announce(news.reached, true);
    for (const LauncherId& id : news.reached) {
      if (attempt_) attempt_->line.repeat_for(id);
    }
  }

  void begin_attempt(Time now) {
    const AttemptPlan& plan = agreement_.plan();
    const int place = agreement_.status().history.place;
    attempt_.emplace(*this, plan, place);
    // Only a restore would notice that a launcher which has started later has another build.
    if (!plan.base.names.empty() || !plan.headway.programs.empty())
      attempt_->supervisor.keep_build();
    if (plan.is_retry) attempt_->supervisor.set_retry(plan.ballot);
    starts_at_ = std::max(now, std::min(now, starts_at_) + backoff_before(plan));
    if (!plan.is_first && place == 0) {
      std::string line = describe_restart(plan, rules_, agreement_.status().trace.has_folder);
      if (const auto pause = std::chrono::round<std::chrono::seconds>(starts_at_ - now); pause > 1s)
        line += fmt::format("; it waits {} s, since attempts keep failing", pause.count());
      attempt_->line_is_written = log_in_background(std::move(line));
    }
    checkpoints_.begin_attempt(
        plan, attempt_->launch,
        place == 0 || rules_.succession().is_standing(agreement_.status().launcher));
    if (place == 0) {
      attempt_->supervisor.set_input(input_.begin_attempt(agreement_.status().input));
      attempt_->holds_start = true;
    }
    for (const auto& [sender, fields] : std::exchange(early_, {})) {
      attempt_->line.deliver(sender, fields, now);
    }
  }

  void serve_node_0() {
    const std::future<void>& line = attempt_->line_is_written;
    if (line.valid() && line.wait_for(0s) != std::future_status::ready) return;
    const StandardInput::State input = input_.state();
    agreement_.pace().note_repeatable_input(input.is_repeatable);
    if (!input.trouble.empty()) {
      attempt_->supervisor.fail(input.trouble);
      if (would_undo_move()) attempt_->supervisor.outcome().blame(0);
      if (!agreement_.status().interrupted && !would_undo_move())
        agreement_.note_interrupt(input.trouble);
    } else if (input.is_checked) {
      agreement_.note_input(input.digest);
      if (clock_now() >= starts_at_ && agreement_.votes().has_settled_votes() &&
          agreement_.old_ranks().are_old_ranks_gone() && !(handover_ && handover_->holds_start()) &&
          std::exchange(attempt_->holds_start, false))
        attempt_->line.start();
    }
  }

  void follow_pace(Time now) {
    Supervisor& supervisor = attempt_->supervisor;
    Bulletins& bulletins = supervisor.gather().bulletins();
    agreement_.pace().note_pace(bulletins.steps(), bulletins.steps_per_second());
    if (supervisor.outcome().is_a_rank_leaving() || supervisor.have_ranks_left())
      agreement_.pace().note_suspension();
    if (rules_.step_timeout != 0s && now >= attempt_->next_look) {
      attempt_->next_look = now + rules_.step_timeout / 4;
      if (supervisor.is_suspended() || supervisor.is_output_held_up())
        agreement_.pace().note_suspension();
    }
    const JobPace& pace = agreement_.pace();
    // The checkpoint of a stop must return.
    const bool would_move = pace.wants_to_grow() || (bulletins.is_slow() && pace.may_move());
    checkpoints_.set_wants_to_move(would_move && !agreement_.status().is_asked_to_stop);
    if (checkpoints_.have_stopped_to_move())
      supervisor.fail(pace.is_shrunk() ? "machines have returned"
                                       : "the job leaves a slow machine");
    bulletins.show(agreement_.pace().spares(), agreement_.status().history.restarts,
                   agreement_.budget().last_restart());
  }

  void supervise(Time now) {
    Supervisor& supervisor = attempt_->supervisor;
    const Outcome& outcome = supervisor.outcome();
    AnswerBoard& board = supervisor.gather().board();
    if (board.asks_to_stop()) agreement_.note_stop_request();
    if (agreement_.status().is_asked_to_stop) board.ask_to_stop();
    supervisor.gather().set_may_restart(agreement_.budget().may_restart());
    if (!attempt_->is_reaped) supervisor.advance(now);
    agreement_.budget().hear_headway({.programs = checkpoints_.headway().programs});
    follow_pace(now);
    if (agreement_.status().history.place == 0) serve_node_0();
    const bool may_cancel =
        outcome.a_rank_was_interrupted() && interrupt_ == 0 && !agreement_.status().interrupted;
    if (may_cancel) {
      attempt_->cancels_at = std::min(attempt_->cancels_at, now + (mesh_ ? kShutdownSpread : 0s));
      if (now >= attempt_->cancels_at) agreement_.note_interrupt(outcome.cause());
    }
    if (const int late = attempt_->line.late_place(); late >= 0) supervisor.outcome().blame(late);
    if (outcome.failed()) agreement_.note_failure(outcome.cause());
    if (outcome.has_lost_output() && !agreement_.status().interrupted)
      agreement_.note_interrupt(outcome.cause());
    if (outcome.failed() && probe_ && !outcome.has_joined_a_job() && !attempt_->is_reaped)
      attempt_->lacked_card |= probe_->lacks_card();
    agreement_.note_progress(progress_of(attempt_->launch, outcome));
    if (!supervisor.is_over()) return;

    if (!std::exchange(attempt_->is_reaped, true)) checkpoints_.end_attempt();
    if (checkpoints_.is_freeing() || may_cancel || awaits_probe()) return;
    input_.end_attempt();
    last_status_ = outcome.exit_status();
    agreement_.note_input(checkpoints_.stored_input());
    // The next attempt may skip them.
    for (const auto& [job, id] : outcome.programs().ended_jobs()) ended_jobs_[job] = id;
    // The job restored before it moved or shrank, so one that does not now has given up.
    const RunEnd end = outcome.end(is_on_trial());
    const std::string cause = explain(outcome);
    const Ledger& ledger = checkpoints_.ledger();
    const RestartBudget& budget = agreement_.budget();
    if (interrupt_ != 0 && !budget.may_run_again() && !budget.may_others_restart()) {
      agreement_.leaving().call_off_shutdown();
      cancel_run();
    }
    agreement_.note_reaped(
        {.stored = ledger.stored(),
         .holdings = ledger.holdings(),
         .cause = cause,
         .blamed_place = mesh_ ? outcome.blamed_node() : -1,
         .short_place = mesh_ ? outcome.short_node() : -1,
         .ranks_have_left = end != RunEnd::cut_short,
         .has_stopped = end == RunEnd::stopped,
         .have_started = supervisor.has_started_ranks(),
         .have_joined = outcome.has_joined_a_job(),
         .saw_silence = mesh_ && (outcome.has_unheard_node() || attempt_->lacked_card),
         .have_stopped_to_move = checkpoints_.have_stopped_to_move(),
         .asked_to_move = checkpoints_.asked_to_move()});
    attempt_.reset();
  }

  /// A program that gives up on a refusal would be refused again, on a spare too.
  std::string explain(const Outcome& outcome) {
    const std::string& refusal = checkpoints_.refusal();
    if (refusal.empty() || !outcome.was_given_up() || interrupt_ != 0 ||
        outcome.was_a_job_cut_short() || is_on_trial())
      return outcome.cause();
    std::string cause =
        fmt::format("{} after a mismatch that no restart can cure: {}", outcome.cause(), refusal);
    agreement_.note_interrupt(cause);
    return cause;
  }

  int conclude() const {
    if (phase() == LauncherPhase::succeeded)
      return conclude_run(launch_, settings_, ended_jobs_, !agreement_.status().cause.empty());
    tell_of_failure(agreement_, rules_, interrupt_, mesh_ ? mesh_->trouble_meeting() : "");
    return interrupt_ != 0 ? 128 + interrupt_ : std::max(last_status_, 1);
  }

  const Launch& launch_;
  const Settings& settings_;
  const Spawner& spawner_;
  EventLoop& loop_;
  KeeperSignals& signals_;
  AttemptRules rules_;
  std::optional<Legacy> legacy_;
  AttemptAgreement agreement_;
  StandardInput input_;
  CheckpointService checkpoints_;
  std::optional<Mesh> mesh_;
  // These two exist whenever the mesh does.
  std::optional<DataProbe> probe_;
  std::optional<Handover> handover_;
  std::optional<Attempt> attempt_;
  std::vector<std::pair<LauncherId, Fields>> early_;
  StatusReader reader_{rules_.places, rules_.places + rules_.spares};
  std::shared_ptr<const Roll> announced_roll_;
  EndedJobs ended_jobs_;
  Adviser adviser_;
  Time starts_at_;  ///< The earliest for the ranks of the last attempt here.
  int interrupt_ = 0;
  int last_status_ = 0;
};

}  // namespace

int run_with_restarts(const Launch& launch, const Settings& settings, const Spawner& spawner,
                      const std::optional<Meeting>& meeting, EventLoop& loop,
                      KeeperSignals& signals) {
  return Restarter(launch, settings, spawner, meeting, loop, signals).run();
}

}  // namespace landfall
