#pragma once

#include "collective/membership.hpp"
#include "runtime/session.hpp"

namespace landfall {

inline constexpr std::uint64_t kWorldContext = 1;

/// One step on one rank, from its first vote to its verdict. Blocking calls and plans share it.
class Request {
 public:
  /// Opens the window and votes ready.
  Request(Session& session, Session::Call& call, const Membership& team, Blueprint& blueprint,
          StepId id, Bytes values = {}, bool unattended = false);

  /// Lets the blocks go once all are ready. Not for a step that only votes.
  void start(Session::Call& call);
  bool is_started() const { return started_; }

  // Both end the request if they return true or throw. `values` gets a reduction's result.
  bool test(Session::Call& call);
  void wait(Session::Call& call, std::span<std::byte> values = {});

  /// Closes the window of a step that was never started.
  void withdraw(Session::Call& call);

 private:
  void conclude(Session::Call& call, std::span<std::byte> values);
  std::optional<int> leaving_member() const;
  void check_nobody_left(Session::Call& call);

  Session& session_;
  const Membership& team_;
  Steps::SlotIndex slot_;
  Time called_at_;
  bool started_ = false;
  std::optional<Silence> since_leaving_;
};

}  // namespace landfall
