#include "api/plan.hpp"

#include <fmt/format.h>

#include "api/request.hpp"
#include "api/slab_pace.hpp"
#include "api/team_state.hpp"
#include "api/unwinding.hpp"
#include "base/unwinding_watch.hpp"

namespace landfall {
namespace {

/// While it unwinds this thread, and a moment longer, since a handler may throw it again. Not for
/// ever, since a destructor may wait for another rank by means that the library cannot see.
std::function<bool(Time)> exception_may_abort(Duration silence) {
  return [unwinds = watch_unwinding(), silence, last_seen = clock_now(),
          limit = clock_now() + 10 * silence](Time now) mutable {
    if (unwinds()) last_seen = now;
    return now < std::min(last_seen + silence / 3, limit);
  };
}

}  // namespace

class Plan::State {
 public:
  /// A single step is one of the team's own, and starts at once.
  enum class Use { once, repeatedly };

  State(std::shared_ptr<Team::State> team, const Exchange& exchange, Use use)
      : team_(std::move(team)),
        session_(*team_->session()),
        schedule_(team_->schedule(exchange, use == Use::repeatedly)),
        vote_(vote_for(schedule_.shape().arguments, schedule_.shape().balance)),
        allocations_(find_allocations()),
        operation_(to_string(vote_.arguments.operation)),
        use_(use) {
    if (use == Use::once) {
      start_in_team();
    } else {
      room_ = Workspace(session_.memory(), sizeof(Slot));
    }
  }

  /// The step that makes one for repeated use.
  void agree() {
    Arguments arguments = vote_.arguments;
    arguments.planning = 1;
    VoteHeader planning = vote_for(arguments, vote_.balance);
    planning.raised = schedule_.driver() == Driver::ranks ? 1 : 0;
    if (team_->step(Team::State::Turn(*team_), planning, nullptr).raised != 0)
      schedule_.leave_to_ranks();
    pace_ = SlabPace(schedule_.sent_bytes(), count_remote_targets(), schedule_.driver());
    vote_.id.context = team_->child_context();
    Session::Call(session_, Session::Call::Finishing{})
        .steps()
        .add(vote_.id.context, team_->membership(), std::move(room_));
  }

  bool is_forked() const { return session_.is_forked(); }
  void count_in_slabs(int slabs) { slabs_ = slabs; }

  void release() {
    check_usable();
    Session::Call call(session_, operation_, next_step());
    if (request_) {
      throw Error(Code::invalid_argument, request_->is_started()
                                              ? "release: the plan is started; wait for it first"
                                              : "release: the plan is already released");
    }
    open(call);
    call.poll();
  }

  void ready(int done, int all) try {
    // Asking Linux about the buffers once for each slab would cost more than a small one's sends.
    request_ && !is_started() ? check_callable() : check_usable();
    Session::Call call(session_, operation_, next_step());
    const Fraction share = checked_share(done, all);
    if (share.done != 0) claims_of(call).check_send(schedule_);
    if (!request_) open(call);
    const bool sends = pace_.advance(share, clock_now());
    if (sends || (ready_.done == 0 && share.done != 0)) request_->mark_ready(call, pace_.sent());
    ready_ = share;
    call.poll();
    request_->leave_running(call, sends);
  } catch (const Error& error) {
    note_failure_before_start(error);
    throw;
  }

  void start() try {
    check_usable();
    Session::Call call(session_, operation_, next_step());
    if (is_started())
      throw Error(Code::invalid_argument, "start: the plan is started; wait for it first");
    claims_of(call).check_send(schedule_);
    if (!request_) open(call);
    ++steps_;
    request_->start(call);
    call.poll();
    request_->leave_running(call);
  } catch (const Error& error) {
    note_failure_before_start(error);
    throw;
  }

  bool test() { return finish(false); }
  void wait() { finish(true); }

  /// Leaves the buffers to their owner, whatever happens.
  void retire() noexcept {
    const auto abort = [&](std::string_view reason) {
      Session::Call(session_, operation_, steps_, Session::Call::Finishing{}).abort(reason);
    };
    try {
      // The other ranks may never start this step.
      if (is_started() && is_unwound()) abort(describe_unwinding("a started plan").data());
      if (is_started()) wait();
      Session::Call call(session_, operation_, steps_, Session::Call::Finishing{});
      if (request_) request_->withdraw(call);
      if (use_ == Use::once) return;
      if (!failure_ && !session_.is_over()) bid_farewell(call);
      call.steps().forget(vote_.id.context);
    } catch (const std::exception& error) {
      // A destructor cannot report it, and the program would go on with the last step's blocks.
      abort(format_reason("the last step of a destroyed plan failed: {}", error.what()).data());
    } catch (...) {
      abort("the last step of a destroyed plan failed");
    }
  }

 private:
  bool is_started() const { return request_ && request_->is_started(); }
  bool is_unwound() const { return std::uncaught_exceptions() > exceptions_at_start_; }
  std::uint64_t next_step() const { return is_started() ? steps_ : steps_ + 1; }

  int count_remote_targets() const {
    const auto has_block = [&](int target) { return schedule_.send().block(target).bytes != 0; };
    return static_cast<int>(std::ranges::count_if(team_->membership()->remote(), has_block));
  }

  using Serials = std::array<std::uint64_t, 2>;

  Serials find_allocations() {
    const auto serial_around = [&](const Extent& addresses) -> std::uint64_t {
      if (addresses.bytes == 0) return 0;
      const Memory& memory = session_.memory();
      const auto offset = memory.offset_of(reinterpret_cast<const void*>(addresses.offset));
      if (!offset) return 0;
      return memory.allocation_around({*offset, addresses.bytes}).value_or(Claim{}).serial;
    };
    return {serial_around(schedule_.reads().hull()), serial_around(schedule_.writes().hull())};
  }

  void check_not_failed() const {
    if (!failure_) return;
    throw Error(failure_->code(), failure_->what(), failure_->step(), failure_->rank(),
                failure_->node());
  }

  void note_failure_before_start(const Error& error) {
    if (!is_started() && session_.is_over()) failure_ = error;
  }

  Fraction checked_share(int done, int all) const {
    if (is_started())
      throw Error(Code::invalid_argument, "ready: the plan is started; wait for it first");
    if (done < 0 || done >= all) {
      throw Error(Code::invalid_argument,
                  fmt::format("ready: `done` is {} and `all` is {}, but it needs 0 <= done < all; "
                              "start marks the last part",
                              done, all));
    }
    if (slabs_ != 0) {
      done = static_cast<int>(std::int64_t{slabs_} * done / all);
      all = slabs_;
    }
    const Fraction share{static_cast<std::uint32_t>(done), static_cast<std::uint32_t>(all)};
    if (!request_ || !(share < ready_)) return share;
    throw Error(Code::invalid_argument,
                fmt::format("ready: {} of {} is less than the {} of {} that this step has marked",
                            done, all, ready_.done, ready_.all));
  }

  void check_callable() const {
    session_.check_not_forked();
    check_not_failed();
    if (use_ == Use::once)
      throw Error(Code::invalid_argument, "a plan from Team::start runs only once");
  }

  void check_usable() {
    check_callable();
    if (find_allocations() != allocations_)
      throw Error(Code::invalid_argument, "a buffer of this plan has been freed");
    if (schedule_.packs() || !schedule_.may_share_pages()) return;
    throw Error(Code::invalid_argument,
                "the buffers of this plan have become two mappings of one file; make a new plan");
  }

  void start_in_team() {
    const Team::State::Turn turn(*team_);
    steps_ = team_->next_step();
    Session::Call call(session_, operation_, steps_);
    request_.emplace(team_->start(turn, call, vote_, &schedule_));
    request_->poll(call);
    request_->leave_running(call);
  }

  void open(Session::Call& call) {
    vote_.id.step = steps_ + 1;
    request_.emplace(session_, call, *team_->membership(), vote_, &schedule_);
    request_->expect_farewells();
    ready_ = {};
    pace_.begin_step(clock_now());
  }

  /// A member that starts the next step gets a mismatch, and does not wait for this one.
  void bid_farewell(Session::Call& call) {
    VoteHeader farewell = vote_for(vote_.arguments);
    farewell.id = {vote_.id.context, steps_ + 1};
    farewell.arguments.planning = kFarewell;
    Request request(session_, call, *team_->membership(), farewell);
    // The exception may go on to abort the job, and the members should then hear of that.
    if (is_unwound()) request.hold_while(exception_may_abort(session_.job().silence));
    request.start(call);
  }

  bool finish(bool waits) {
    Session::Call call(session_, operation_, steps_, Session::Call::Finishing{});
    // Asking again about a step that failed must not look like success.
    check_not_failed();
    if (was_cut_short_) call.fail();
    if (!is_started()) return true;
    std::optional<DeadlockDetector::Wait> wait;
    if (waits) wait.emplace(*team_->detector(), call, DeadlockDetector::Kind::step, operation_);
    try {
      if (waits) {
        request_->wait(call, {}, [&] { wait->look(); });
      } else if (!request_->test(call)) {
        request_->leave_running(call);
        return false;
      }
    } catch (const Error& error) {
      failure_ = error;
      request_.reset();
      throw;
    } catch (...) {
      was_cut_short_ = true;
      request_.reset();
      throw;
    }
    request_.reset();
    return true;
  }

  std::shared_ptr<Team::State> team_;
  Session& session_;
  Schedule schedule_;
  VoteHeader vote_;
  Serials allocations_;
  const char* operation_;
  Use use_;
  Workspace room_;  ///< For its Slot, until the members have agreed.
  std::uint64_t steps_ = 0;
  std::optional<Request> request_;
  SlabPace pace_;
  Fraction ready_;  ///< Of the request's step.
  /// For good: the job is over, or a member has destroyed the plan.
  std::optional<Error> failure_;
  int slabs_ = 0;
  bool was_cut_short_ = false;  ///< The job is over, and a hook threw or an Error found no memory.
  int exceptions_at_start_ = std::uncaught_exceptions();
};

namespace {

Plan::State& live(const std::unique_ptr<Plan::State>& state) {
  if (!state) throw Error(Code::invalid_argument, "this plan has been moved from");
  return *state;
}

}  // namespace

PlanDraft::PlanDraft(std::shared_ptr<Team::State> team, const Exchange& exchange)
    : state_(
          std::make_unique<Plan::State>(std::move(team), exchange, Plan::State::Use::repeatedly)) {}

PlanDraft::~PlanDraft() = default;

Plan PlanDraft::agree() {
  state_->agree();
  return Plan(std::move(state_));
}

Plan Team::plan(const Exchange& exchange) const {
  return state_->run_whole(to_string(operation_of(exchange.pattern)),
                           [&] { return PlanDraft(state_, exchange).agree(); });
}

Plan Team::start(const Exchange& exchange) const {
  return Plan(std::make_unique<Plan::State>(state_, exchange, Plan::State::Use::once));
}

Plan::Plan(std::unique_ptr<State> state) : state_(std::move(state)) {}
Plan::Plan(Plan&& other) noexcept = default;

Plan& Plan::operator=(Plan&& other) noexcept {
  Plan replaced(std::move(other));
  std::swap(state_, replaced.state_);
  return *this;
}

Plan::~Plan() {
  if (!state_) return;
  if (!state_->is_forked()) {
    state_->retire();
  } else {
    // Its copies are the parent's, behind a lock that the child may have copied while it was held.
    std::ignore = state_.release();
  }
}

void Plan::count_in_slabs(int slabs) { live(state_).count_in_slabs(slabs); }
void Plan::release() { live(state_).release(); }
void Plan::ready(int done, int all) { live(state_).ready(done, all); }
void Plan::start() { live(state_).start(); }
bool Plan::test() { return live(state_).test(); }
void Plan::wait() { live(state_).wait(); }

}  // namespace landfall
