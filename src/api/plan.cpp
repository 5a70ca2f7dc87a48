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
    check_allocated();
    Session::Call call(session_, operation_, next_step());
    if (request_) {
      throw Error(Code::invalid_argument, request_->is_started()
                                              ? "release: the plan is started; wait for it first"
                                              : "release: the plan is already released");
    }
    open(call);
  }

  void start() try {
    check_allocated();
    Session::Call call(session_, operation_, next_step());
    if (is_started())
      throw Error(Code::invalid_argument, "start: the plan is started; wait for it first");
    call.steps().check_send(binding_.blueprint().footprint);
    if (!request_) open(call);
    request_->start(call);
  } catch (const Error&) {
    failed_ |= !is_started() && session_.is_over();
    throw;
  }

  bool test() {
    return finish([](Request& request, Session::Call& call) { return request.test(call); });
  }

  void wait() {
    finish([](Request& request, Session::Call& call) {
      request.wait(call);
      return true;
    });
  }

  /// Leaves the buffers to their owner, whatever happens.
  void retire() noexcept {
    try {
      if (is_started() && std::uncaught_exceptions() > exceptions_at_start_) {
        // The other ranks may never start this step.
        Session::Call(session_, operation_, steps_, Session::Call::Finishing{})
            .abort(describe_unwinding("a started plan"));
      }
      if (is_started()) wait();
      Session::Call call(session_, operation_, steps_, Session::Call::Finishing{});
      if (!request_ && session_.is_over()) return;
      if (!request_) decline(call);
      request_->withdraw(call);
    } catch (const std::exception&) {
      // The job is over, and its next call says why.
    }
  }

 private:
  bool is_started() const { return request_ && request_->is_started(); }
  std::uint64_t next_step() const { return request_ ? steps_ : steps_ + 1; }

  using Serials = std::array<std::uint64_t, 2>;

  Serials find_allocations() {
    const auto serial_around = [&](const Extent& extent) -> std::uint64_t {
      if (extent.bytes == 0) return 0;
      return session_.memory().allocation_around(extent).value_or(Claim{}).serial;
    };
    const Footprint& footprint = binding_.blueprint().footprint;
    return {serial_around(footprint.send), serial_around(footprint.receive)};
  }

  void check_allocated() {
    session_.check_not_forked();
    if (find_allocations() == allocations_) return;
    throw Error(Code::invalid_argument, "a buffer of this plan has been freed");
  }

  void open(Session::Call& call) {
    request_.emplace(session_, call, team_->membership(), binding_.blueprint(),
                     StepId{context_, steps_ + 1}, Bytes(), true);
    ++steps_;
  }

  /// Others may have released the next step, and engines keep their votes until all have voted.
  void decline(Session::Call& call) {
    Arguments arguments = binding_.blueprint().descriptor.ballot.arguments;
    arguments.planning = 1;  // A member that starts the step gets a mismatch.
    Blueprint refusal = team_->membership().describe_vote(arguments);
    refusal.descriptor.ballot.is_last = 0;
    request_.emplace(session_, call, team_->membership(), refusal, StepId{context_, steps_ + 1});
  }

  template <class Finish>
  bool finish(Finish until_done) {
    Session::Call call(session_, operation_, steps_, Session::Call::Finishing{});
    // Asking again about a step that failed must not look like success.
    if (failed_) call.fail();
    if (!is_started()) return true;
    try {
      if (!until_done(*request_, call)) return false;
    } catch (...) {
      failed_ = session_.is_over();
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
  bool failed_ = false;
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
