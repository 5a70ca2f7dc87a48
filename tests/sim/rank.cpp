#include "rank.hpp"

#include "director.hpp"
#include "failure/obituary.hpp"

namespace landfall::sim {

using Type = Instruction::Type;

Rank::Rank(Stage& stage, const Script& script, Judges& judges, const JobMap& job, Engine& engine,
           Network& network, const Heaps& heaps, int rank)
    : stage_(stage),
      script_(script),
      judges_(judges),
      job_(job),
      engine_(engine),
      network_(network),
      rank_(rank),
      queues_(*engine.node().ranks[job.places[rank].local].queues),
      heaps_(heaps),
      memory_(heaps.whole(rank)),
      node_memory_(job, heaps, rank, queues_.row_maps),
      progress_(std::in_place, engine.node(), job.places[rank].local, node_memory_,
                Progress::Config{{stage.scenario.profile, stage.scenario.timing_seed},
                                 std::uint64_t{1} << hash_of(stage.scenario.timing_seed, rank) % 24,
                                 [&stage](const std::string& line) { stage.trace(line); },
                                 stage.scenario.first_number,
                                 stage.scenario.forced_staging.value_or(
                                     std::uint64_t{1}
                                     << (16 + hash_of(stage.scenario.timing_seed, rank, 1) % 8))}),
      steps_(progress_->steps()),
      one_sided_(progress_->one_sided()),
      watchdog_(job, job.places[rank_].node, engine.status(), queues_, engine.clock()),
      socket_(socket_bytes(stage.scenario),
              [this](Time arrival) {
                if (progress_->needs_socket()) run_worker_after(arrival);
              }),
      program_(script.programs[rank_]) {
  network.bind_rank(rank, socket_);
  queues_.caller_bell.doze();
  queues_.exposed.expose(std::array{extent_of(memory_.first(script.heap_bytes))});
  for (const Letter& letter : script.letters) {
    if (letter.source == rank_) buffer_.resize(std::max(buffer_.size(), letter.body_bytes));
  }
  node_memory_.spoils_freed = !script.halos.empty();
  for (const std::uint64_t seed : script.halos)
    halos_.emplace_back(progress_->halos(), seed, rank, judges.halo_places[seed]);
  stage.run_by(library_, stage.now() + stage.draw_lag());
  stage.run_by(caller_, stage.now() + stage.draw_lag());
}

void Rank::ring() {
  wake_worker();
  if (std::exchange(listens_, false)) stage_.run_by(caller_, stage_.now() + stage_.draw_lag());
}

void Rank::run_errands() {
  if (errands_.run()) engine_.on_landing();
}

void Rank::ring(const Bell& bell) {
  if (&bell == &queues_.errands.owner_bell)
    return stage_.run_by(errand_thread_, stage_.now() + stage_.draw_lag());
  if (&bell != &queues_.copy_request.owner_bell) return ring();
  node_memory_.loans().serve(queues_.copy_request, engine_.status().halt);
}

void Rank::check_halos() const {
  for (const PlayedHalo& halo : halos_) halo.check_untouched(has_failed_ ? "P4" : "P2");
}

void Rank::dismantle() { progress_.reset(); }

void Rank::abort() {
  queues_.abort_reason = to_text("the script says so");
  queues_.state.store(RankState::aborted);
  engine_.wake_thread(kControl);
}

std::string Rank::describe() const {
  return fmt::format("rank {} is at instruction type {} on subject {}", rank_,
                     static_cast<int>(program_[next_].type), program_[next_].subject);
}

void Rank::run_library() {
  if (watchdog_.must_kill_engine()) end_engine();
  if (is_over()) return;
  run_worker_after(stage_.now());
  if (stage_.now() >= next_beat_) {
    next_beat_ = stage_.now() + (watchdog_.beat(engine_.clock()) - engine_.clock());
    if (engine_.process.dead && watchdog_.owes_obituary()) {
      const Obituary obituary(engine_.node(), engine_.clock());
      for (const Outgoing& each : obituary.datagrams())
        network_.send(engine_.node().index, kControl, each);
    }
    if (engine_.process.dead || watchdog_.must_kill_engine()) end_engine();
  }
  stage_.run_by(library_, next_beat_);
}

void Rank::end_engine() {
  engine_.process.dead = true;
  watchdog_.on_engine_gone();
  judges_.failures.on_engine_gone(job_.places[rank_].node);
  ring();
}

bool Rank::is_over() const { return watchdog_.is_over(); }

void Rank::run_caller() {
  caller_is_blocked_ = part_ > Pass::receive;
  if (caller_is_blocked_) return;
  const Instruction& instruction = program_[next_];
  const bool is_new = attempt_.began == kNever;
  if (is_new) begin(instruction);
  listens_ = false;
  if (watchdog_.must_kill_engine()) end_engine();
  const bool over = is_over();
  one_sided_.reap();
  if (!over) collect_transfers();
  if (over) steps_.settle();

  const bool finishes = instruction.type == Type::wait || instruction.type == Type::poll;
  const bool outlasts_job = finishes || instruction.type == Type::await_end ||
                            instruction.type == Type::think || instruction.type == Type::read;
  if (has_failed_ && !(finishes && requests_.contains(instruction.subject))) {
    // After an error a program only asks what became of the plans that it had started.
  } else if ((over && is_new && !outlasts_job) || !attempt(instruction)) {
    if (!over || instruction.type == Type::think) {
      listens_ = instruction.type != Type::think && instruction.type != Type::poll;
      return stage_.on_moment(job_.places[rank_].node);
    }
    fail(instruction);
  }
  stage_.record("rank {} ends instruction type {} on subject {}", rank_,
                static_cast<int>(instruction.type), instruction.subject);
  judges_.failures.on_return(rank_, instruction.type, attempt_.began, over);
  attempt_ = {};
  if (++next_ < program_.size()) stage_.run_by(caller_, stage_.now() + stage_.dice.up_to(2us));
  stage_.on_moment(job_.places[rank_].node);
}

void Rank::begin(const Instruction& instruction) {
  attempt_.began = stage_.now();
  has_posted_ |= instruction.type == Type::touch || instruction.type >= Type::release_halo;
  const bool leaves =
      requests_.size() == 1 &&
      script_.calls[requests_.begin()->first].arguments.operation == Operation::leave;
  Rests::Doing doing = leaves ? Rests::Doing::leaving : Rests::Doing::other;
  if (instruction.type == Type::think && requests_.empty()) doing = Rests::Doing::computing;
  stage_.rests.note(rank_, has_posted_ ? Rests::Doing::other : doing, stage_.now());
}

bool Rank::attempt(const Instruction& instruction) {
  const int call = instruction.subject;
  switch (instruction.type) {
    case Type::think:
      if (instruction.subject != 0)
        return stage_.director->has_given(instruction.subject) ||
               retry_after(instruction.value * 1us);
      return attempt_.posted++ != 0 || retry_after(instruction.value * 1us);
    case Type::flush_all:
      if (!one_sided_.is_all_flushed()) return false;
      judges_.letters.on_flushed(rank_, judges_.letters.puts_of(rank_));
      return true;
    case Type::fence_all:
      one_sided_.fence_all();
      return true;
    case Type::open:
      open(call);
      return true;
    case Type::ready:
      mark_ready(call, {static_cast<std::uint32_t>(instruction.value), Instruction::kShares});
      return true;
    case Type::start:
      start(call);
      return true;
    case Type::wait:
      return conclude(call);
    case Type::poll:
      return conclude(call) || retry_after(20us + (stage_.now() - attempt_.began) / 16);
    case Type::read:
      judges_.steps.on_read(call, team_of(call)->member());
      return true;
    case Type::withdraw:
      return withdraw(call);
    case Type::bid_farewell:
      bid_farewell(call);
      return true;
    case Type::forget:
      steps_.forget(script_.calls[call].id.context);
      return true;
    case Type::touch:
      return touch(call, instruction.value);
    case Type::await_end:
      return is_over();
    case Type::release_halo:
      halos_[call].release();
      wake_worker();
      return true;
    case Type::start_halo:
      halos_[call].start();
      wake_worker();
      return true;
    case Type::wait_halo:
      return halos_[call].conclude();
    case Type::retire_halo:
      halos_[call].retire();
      return true;
    default:
      return attempt_letter(instruction);
  }
}

bool Rank::retry_after(Duration pause) {
  if (!is_over() || program_[next_].type == Type::think)
    stage_.run_by(caller_, stage_.now() + pause);
  return false;
}

void Rank::fail(const Instruction& instruction) {
  // The send areas are the program's again, whoever may still be about to read them.
  for (const auto& [call, request] : requests_) {
    if (!has_failed_ && request.schedule) judges_.steps.reuse_send_area(call, request.member);
  }
  if (!has_failed_) {
    check_halos();
    std::ranges::for_each(halos_, &PlayedHalo::freeze);
  }
  has_failed_ = true;
  const NodeStatus& status = engine_.status();
  if (status.ending.load() == NodeStatus::Ending::left) {
    throw Violation("P5: the engine of rank {} has left without it", rank_);
  }
  if (status.halt.load() == 0) throw Violation("P4: rank {} fails before its node halts", rank_);
  judges_.failures.on_error(rank_, watchdog_.failure().value(), watchdog_.is_agreed());
  if (instruction.type != Type::wait && instruction.type != Type::poll) return;
  const Request request = std::move(requests_.extract(instruction.subject).mapped());
  steps_.close(*request.step);
  judges_.steps.on_result(instruction.subject, request.member, Result::failure);
}

}  // namespace landfall::sim
