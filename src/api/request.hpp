#pragma once

#include "runtime/session.hpp"

namespace landfall {

inline constexpr std::uint64_t kWorldContext = 1;

/// A member of `team` that is known to be leaving the job. With the context of a `plan`, one that
/// has no farewell to vote for it there.
std::optional<int> leaving_member(const Session& session, const Membership& team,
                                  std::optional<std::uint64_t> plan = {});

/// A call's hold on one Step: it waits for the decision, and turns it into a result or an Error.
class Request {
 public:
  /// Gives up the receive area. The last two arguments are those of Steps::open.
  Request(Session& session, Session::Call& call, const Membership& team, const VoteHeader& vote,
          const Schedule* schedule = nullptr);

  /// See Step::mark_ready.
  void mark_ready(Session::Call& call, Fraction ready);
  /// Does not wait, not even for the one-sided operations that must land first.
  void start(Session::Call& call, Bytes values = {});
  void hold_while(std::function<bool(Time)> is_held) { step_.hold_while(std::move(is_held)); }
  /// For a step of a plan with a context of its own.
  void expect_farewells() { gets_farewells_ = true; }
  bool is_started() const { return is_started_; }
  bool is_decided() const { return step_.state() == Step::State::decided; }

  // Both end the request if they return true or throw. `values` gets a reduction's result.
  bool test(Session::Call& call);
  VoteHeader wait(
      Session::Call& call, std::span<std::byte> values = {},
      const std::function<void()>& meanwhile = [] {});

  /// Makes progress, and ends the request if that throws.
  void poll(Session::Call& call);
  /// For a call that goes back to the program while the step goes on.
  void leave_running(Session::Call& call, bool has_sent = true) const {
    if (step_.is_driven_by(Driver::lanes)) call.make_way_for_lane(has_sent);
  }
  /// Ends a request that was never started.
  void withdraw(Session::Call& call);

 private:
  VoteHeader conclude(Session::Call& call, std::span<std::byte> values, Time now);
  void check_nobody_left(Session::Call& call);

  Session& session_;
  const Membership& team_;
  Step& step_;
  bool is_started_ = false;
  bool gets_farewells_ = false;
  std::optional<Silence> since_leaving_;
};

}  // namespace landfall
