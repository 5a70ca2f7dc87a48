#include "api/binding.hpp"
#include "api/request.hpp"
#include "api/team_state.hpp"
#include "api/unwinding.hpp"

namespace landfall {

class Plan::State {
 public:
  State(std::shared_ptr<Team::State> team, const Exchange& exchange)
      : team_(std::move(team)),
        session_(*team_->session()),
        binding_(session_, team_->membership(), exchange, Binding::Use::repeatedly),
        allocations_(find_allocations()) {
    const VoteHeader& ballot = binding_.blueprint().descriptor.ballot;
    Arguments arguments = ballot.arguments;
    arguments.planning = 1;
    team_->vote(arguments, {}, ballot.balance);
    context_ = team_->child_context();
    operation_ = to_string(arguments.operation);
  }

  bool is_forked() const { return session_.is_forked(); }

  void release() {
    check_usable();
    Session::Call call(session_, operation_, next_step());
    if (request_) {
      throw Error(Code::invalid_argument, request_->is_started()
                                              ? "release: the plan is started; wait for it first"
                                              : "release: the plan is already released");
    }
    reserve(call);
  }

  void start() try {
    check_usable();
    Session::Call call(session_, operation_, next_step());
    if (is_started())
      throw Error(Code::invalid_argument, "start: the plan is started; wait for it first");
    // No block may move before this rank's puts have landed, wherever they go.
    call.flush_all();
    call.steps().check_send(binding_.blueprint().footprint);
    if (!request_) reserve(call);
    request_->enter(call, {context_, ++steps_});
    request_->start(call);
  } catch (const Error& error) {
    if (!is_started() && session_.is_over()) failure_ = error;
    throw;
  }

  bool test() {
    return finish([&](Session::Call& call) { return request_->test(call); });
  }

  void wait() {
    finish([&](Session::Call& call) {
      const DeadlockDetector::Wait wait(*team_->detector(), call, DeadlockDetector::Kind::step,
                                        operation_);
      request_->wait(call, {}, [&] { wait.look(); });
      return true;
    });
  }

  /// Leaves the buffers to their owner, whatever happens.
  void retire() noexcept {
    const auto abort = [&](const std::string& reason) {
      Session::Call(session_, operation_, steps_, Session::Call::Finishing{}).abort(reason);
    };
    try {
      // The other ranks may never start this step.
      if (is_started() && std::uncaught_exceptions() > exceptions_at_start_)
        abort(describe_unwinding("a started plan"));
      if (is_started()) wait();
      Session::Call call(session_, operation_, steps_, Session::Call::Finishing{});
      if (request_) request_->withdraw(call);
      if (!failure_ && !session_.is_over()) bid_farewell(call);
    } catch (const std::exception& error) {
      // A destructor cannot report it, and the program would go on with the last step's blocks.
      abort(std::string("the last step of a destroyed plan failed: ") + error.what());
    }
  }

 private:
  bool is_started() const { return request_ && request_->is_started(); }
  std::uint64_t next_step() const { return is_started() ? steps_ : steps_ + 1; }

  using Serials = std::array<std::uint64_t, 2>;

  Serials find_allocations() {
    const auto serial_around = [&](const Extent& extent) -> std::uint64_t {
      if (extent.bytes == 0) return 0;
      return session_.memory().allocation_around(extent).value_or(Claim{}).serial;
    };
    const Footprint& footprint = binding_.blueprint().footprint;
    return {serial_around(footprint.send), serial_around(footprint.receive)};
  }

  void check_not_failed() const {
    if (!failure_) return;
    throw Error(failure_->code(), failure_->what(), failure_->step(), failure_->rank(),
                failure_->node());
  }

  void check_usable() {
    session_.check_not_forked();
    check_not_failed();
    if (find_allocations() == allocations_) return;
    throw Error(Code::invalid_argument, "a buffer of this plan has been freed");
  }

  void reserve(Session::Call& call) {
    request_.emplace(session_, call, team_->membership(), binding_.blueprint(), true);
  }

  /// A member that starts the next step gets a mismatch, and does not wait for this one.
  void bid_farewell(Session::Call& call) {
    Arguments arguments = binding_.blueprint().descriptor.ballot.arguments;
    arguments.planning = kFarewell;
    Blueprint farewell = team_->membership().describe_vote(arguments);
    farewell.descriptor.ballot.is_last = 0;
    Request request(session_, call, team_->membership(), farewell);
    request.enter(call, {context_, steps_ + 1});
    request.withdraw(call);
  }

  template <class Finish>
  bool finish(Finish until_done) {
    Session::Call call(session_, operation_, steps_, Session::Call::Finishing{});
    // Asking again about a step that failed must not look like success.
    check_not_failed();
    if (!is_started()) return true;
    try {
      if (!until_done(call)) return false;
    } catch (const Error& error) {
      failure_ = error;
      request_.reset();
      throw;
    } catch (...) {
      failure_.emplace(Code::rank_aborted, "the hook of while_waiting threw", steps_,
                       session_.rank(), session_.node());
      request_.reset();
      throw;
    }
    request_.reset();
    return true;
  }

  std::shared_ptr<Team::State> team_;
  Session& session_;
  Binding binding_;
  Serials allocations_;
  const char* operation_;
  std::uint64_t context_;
  std::uint64_t steps_ = 0;
  std::optional<Request> request_;
  std::optional<Error>
      failure_;  ///< For good: the job is over, or a member has destroyed the plan.
  int exceptions_at_start_ = std::uncaught_exceptions();
};

namespace {

Plan::State& live(const std::unique_ptr<Plan::State>& state) {
  if (!state) throw Error(Code::invalid_argument, "this plan has been moved from");
  return *state;
}

}  // namespace

Plan Team::plan(const Exchange& exchange) const {
  return Plan(std::make_unique<Plan::State>(state_, exchange));
}

Plan::Plan(std::unique_ptr<State> state) : state_(std::move(state)) {}
Plan::Plan(Plan&& other) noexcept = default;

Plan& Plan::operator=(Plan&& other) noexcept {
  Plan replaced(std::move(other));
  std::swap(state_, replaced.state_);
  return *this;
}

Plan::~Plan() {
  if (state_ && !state_->is_forked()) state_->retire();
}

void Plan::release() { live(state_).release(); }
void Plan::start() { live(state_).start(); }
bool Plan::test() { return live(state_).test(); }
void Plan::wait() { live(state_).wait(); }

}  // namespace landfall
