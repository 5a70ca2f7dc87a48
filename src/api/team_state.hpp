#pragma once

#include "api/deadlock_detector.hpp"
#include "collective/schedule.hpp"
#include "grid/claims.hpp"
#include "landfall/team.hpp"
#include "runtime/session.hpp"

namespace landfall {

inline Claims claims_of(const Session::Call& call) { return {call.steps(), call.halos()}; }

/// What all copies of a Team share: its members, and the count of its steps.
class Team::State {
 public:
  /// The right to run the team's steps, which one call has at a time.
  class Turn {
   public:
    explicit Turn(State& team);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() { team_.in_call_ = false; }

   private:
    State& team_;
  };

  /// `members` are world ranks in team order. `room` is that of Steps::add.
  State(std::shared_ptr<Session> session, std::shared_ptr<DeadlockDetector> detector,
        std::uint64_t context, const std::vector<int>& members, Workspace room = {});
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() { session_->forget(context_); }

  const std::shared_ptr<Session>& session() const { return session_; }
  const std::shared_ptr<DeadlockDetector>& detector() const { return detector_; }
  const std::shared_ptr<const Membership>& membership() const { return membership_; }

  /// Checks the arguments, and takes all the memory that the exchange needs.
  Schedule schedule(const Exchange& exchange, bool is_plan = false) const;
  /// Numbers `vote` as the team's next step, and starts that. `schedule` is null if it only votes.
  Request start(const Turn& turn, Session::Call& call, VoteHeader vote, const Schedule* schedule,
                Bytes values = {});

  /// Runs the team's next step to its end, and gives the decision.
  VoteHeader step(const Turn& turn, const VoteHeader& vote, const Schedule* schedule,
                  std::span<std::byte> values = {});
  /// A step that only votes. `values` are replaced by their reduction.
  void vote(const Arguments& arguments, std::span<std::byte> values = {});
  void exchange(const Exchange& exchange);

  /// Long work before a step, such as reserving pages, notices the job's end without knowing a
  /// step.
  template <class Body>
  decltype(auto) numbering_errors(const char* call, Body body) const {
    try {
      return body();
    } catch (const Error& error) {
      if (error.ends_job() && error.step() == 0) session_->check_not_failed(call, next_step());
      throw;
    }
  }

  /// Runs `body`, a call that goes on after one of the team's steps. The other members count on
  /// the rest of it from then on, so a full heap ends the job.
  template <class Body>
  decltype(auto) run_whole(const char* call, Body body) {
    const std::uint64_t first = next_step();
    try {
      return numbering_errors(call, body);
    } catch (const std::bad_alloc&) {
      if (next_step() == first) throw;
      Session::Call(*session_, Session::Call::Finishing{}).abort_without_heap();
    }
  }

  /// Runs `body`, a part of a `call` that comes after its first step. The other members are
  /// halfway through, so a refusal ends the job.
  template <class Body>
  decltype(auto) past_refusal(const char* call, Body body) const try {
    return body();
  } catch (const Error& error) {
    end_halfway(call, error);
  }
  /// For the handler of such an `error`.
  [[noreturn]] void end_halfway(const char* call, const Error& error) const;

  std::uint64_t next_step() const { return steps_ + 1; }
  /// A context for what the last step made: a plan, or the team of one colour.
  std::uint64_t child_context(std::uint64_t colour = 0) const {
    return hash_of(context_, steps_.load(), colour);
  }
  /// A team that is made without a step. Its members tell it from others of that `name` by
  /// counting, unless it `is_unique`. A call that throws does not count.
  std::shared_ptr<State> make_named(std::uint64_t name, bool is_unique,
                                    const std::vector<int>& members);

 private:
  std::shared_ptr<Session> session_;
  std::shared_ptr<DeadlockDetector> detector_;
  std::shared_ptr<const Membership> membership_;
  std::uint64_t context_;
  std::atomic<std::uint64_t> steps_ = 0;
  std::atomic<bool> in_call_ = false;
  std::mutex naming_;
  std::map<std::uint64_t, std::uint64_t> uses_of_name_;
};

}  // namespace landfall
