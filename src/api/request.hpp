#pragma once

#include "collective/membership.hpp"
#include "runtime/session.hpp"

namespace landfall {

inline constexpr std::uint64_t kWorldContext = 1;

/// The world rank of a member that is known to be leaving the job.
std::optional<int> leaving_member(const Session& session, const Membership& team);

/// One step on one rank, from its first vote to its verdict. Blocking calls and plans share it.
class Request {
 public:
  /// Reserves the receive area. No other rank learns of it.
  Request(Session& session, Session::Call& call, const Membership& team, const Blueprint& blueprint,
          bool unattended = false);

  /// Opens the window and votes ready. The caller's one-sided operations must have landed.
  void enter(Session::Call& call, StepId id, Bytes values = {});
  /// Lets the blocks go once all are ready. Not for a step that only votes.
  void start(Session::Call& call);
  bool is_started() const { return started_; }

  bool is_decided(Session::Call& call) const { return call.steps().is_decided(slot_); }

  // Both end the request if they return true or throw. `values` gets a reduction's result.
  bool test(Session::Call& call);
  VoteHeader wait(
      Session::Call& call, std::span<std::byte> values = {},
      const std::function<void()>& meanwhile = [] {});

  /// Ends a request that was never started.
  void withdraw(Session::Call& call);

 private:
  VoteHeader conclude(Session::Call& call, std::span<std::byte> values);
  void check_nobody_left(Session::Call& call);

  Session& session_;
  const Membership& team_;
  Steps::SlotIndex slot_;
  Time called_at_;
  bool started_ = false;
  std::optional<Silence> since_leaving_;
};

}  // namespace landfall
