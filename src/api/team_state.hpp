#pragma once

#include "collective/membership.hpp"
#include "landfall/team.hpp"
#include "runtime/session.hpp"

namespace landfall {

/// What all copies of a Team share: its members, and the count of its steps.
class Team::State {
 public:
  /// `members` are world ranks in team order.
  State(std::shared_ptr<Session> session, std::uint64_t context, const std::vector<int>& members);

  const std::shared_ptr<Session>& session() const { return session_; }
  const Membership& membership() const { return membership_; }

  /// Runs the team's next step to its end.
  void step(Blueprint& blueprint, std::span<std::byte> values = {});
  /// A step that only votes. `values` are replaced by their reduction.
  void vote(const Arguments& arguments, std::span<std::byte> values = {},
            const SizeSignature& balance = {});
  /// `arguments` are what the ranks must agree on, if the exchange is part of another call.
  void exchange(const Exchange& exchange, std::optional<Arguments> arguments = std::nullopt);

  /// A context for what the last step made: a plan, or the team of one colour.
  std::uint64_t child_context(std::uint64_t colour = 0) const {
    return hash_of(context_, steps_.load(), colour);
  }
  /// A context for a team that is made without a step. Each call gives a new one.
  std::uint64_t named_context(std::uint64_t name) {
    return hash_of(context_, 0, name, uses_of_name_[name]++);
  }

 private:
  std::shared_ptr<Session> session_;
  Lease table_;
  Membership membership_;
  std::uint64_t context_;
  std::atomic<std::uint64_t> steps_ = 0;
  bool in_call_ = false;
  std::map<std::uint64_t, std::uint64_t> uses_of_name_;
};

}  // namespace landfall
