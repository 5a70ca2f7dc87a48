#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "landfall/error.hpp"
#include "landfall/exchange.hpp"
#include "landfall/plan.hpp"

namespace landfall {

namespace mpi {
struct Series;
}

/// An ordered set of ranks. Copies are handles to the same team.
///
/// All members make the team's calls in the same order. Every call first flushes the caller's
/// puts. When it returns, every block has landed on every member, or is copied into place there
/// before that member's call returns. Buffers may be any memory, and may overlap: all of `send` is
/// read before any of it is overwritten. Roots and layouts count in team ranks.
class LANDFALL_API Team {
 public:
  class State;

  explicit Team(std::shared_ptr<State> state) : state_(std::move(state)) {}

  int rank() const noexcept;
  int size() const noexcept;
  int world_rank(int member) const;

  /// Collective. Ranks of one colour form a team, ordered by key and then by rank. A rank that
  /// gives a negative colour joins none.
  std::optional<Team> split(int colour, int key) const;

  /// The team of `members`, given as ranks of this one, in their new order. Only they call, and
  /// none waits. They make teams of the same members and `tag` in the same order.
  Team subset(std::span<const int> members, std::uint64_t tag = 0) const;

  void barrier() const;

  void run(const Exchange& exchange) const;
  /// As run(), but returns at once. The plan is started, and runs only this once. The team's steps
  /// run in the order of their calls.
  Plan start(const Exchange& exchange) const;
  /// Collective. Copies the layouts.
  Plan plan(const Exchange& exchange) const;

  template <Elements S, ReceiverOf<S> R>
  void alltoall(const S& send, R&& receive) const {
    run(make_exchange(Pattern::alltoall, send, receive));
  }
  template <Elements S, ReceiverOf<S> R>
  void alltoallv(const S& send, Layout from, R&& receive, Layout into) const {
    run(make_exchange(Pattern::alltoallv, send, receive, 0, from, into));
  }
  template <Elements S, ReceiverOf<S> R>
  void allgather(const S& send, R&& receive) const {
    run(make_exchange(Pattern::allgather, send, receive));
  }
  template <Elements S, ReceiverOf<S> R>
  void allgatherv(const S& send, R&& receive, Layout into) const {
    run(make_exchange(Pattern::allgatherv, send, receive, 0, {}, into));
  }
  template <Elements S, ReceiverOf<S> R>
  void scatter(const S& send, R&& receive, int root) const {
    run(make_exchange(Pattern::scatter, send, receive, root));
  }
  template <Elements S, ReceiverOf<S> R>
  void scatterv(const S& send, Layout from, R&& receive, int root) const {
    run(make_exchange(Pattern::scatterv, send, receive, root, from));
  }
  template <Elements S, ReceiverOf<S> R>
  void gather(const S& send, R&& receive, int root) const {
    run(make_exchange(Pattern::gather, send, receive, root));
  }
  template <Elements S, ReceiverOf<S> R>
  void gatherv(const S& send, R&& receive, Layout into, int root) const {
    run(make_exchange(Pattern::gatherv, send, receive, root, {}, into));
  }
  template <Elements R>
  void broadcast(R&& data, int root) const {
    run(make_exchange(Pattern::broadcast, data, data, root));
  }

  template <Elements S, ReceiverOf<S> R>
  Plan plan_alltoall(const S& send, R&& receive) const {
    return plan(make_exchange(Pattern::alltoall, send, receive));
  }
  template <Elements S, ReceiverOf<S> R>
  Plan plan_alltoallv(const S& send, Layout from, R&& receive, Layout into) const {
    return plan(make_exchange(Pattern::alltoallv, send, receive, 0, from, into));
  }
  template <Elements S, ReceiverOf<S> R>
  Plan plan_allgather(const S& send, R&& receive) const {
    return plan(make_exchange(Pattern::allgather, send, receive));
  }

  /// Combines `count` values in place, element by element. Every rank gets the same bits, and so
  /// does every team with the same values, on any nodes. A NaN anywhere gives NaN. Integer
  /// sums wrap.
  void allreduce(void* values, std::size_t count, Scalar type, Reduction reduction) const;
  /// The same, for the array that `layout`'s extents and strides make of `buffer`.
  void allreduce(std::span<std::byte> buffer, const Layout& layout, Scalar type,
                 Reduction reduction) const;

  template <Elements R>
  requires Reducible<ElementOf<R>>
  void allreduce(R&& values, Reduction reduction) const {
    allreduce(std::ranges::data(values), std::ranges::size(values), scalar_of<ElementOf<R>>(),
              reduction);
  }
  template <Reducible T>
  [[nodiscard]] T allreduce(T value, Reduction reduction) const {
    allreduce(&value, 1, scalar_of<T>(), reduction);
    return value;
  }

 private:
  friend class HaloPlan;
  friend class Job;
  friend struct mpi::Series;
  friend struct TransposePlanner;

  /// A tag that is unique needs no count of its uses, which would stay as long as this team.
  Team subset(std::span<const int> members, std::uint64_t tag, bool is_unique) const;
  /// How many of the team's own steps this rank has begun.
  std::uint64_t steps_begun() const;
  /// Calls `done` until it holds, which only the end of a step that it tests may bring about. The
  /// thread counts as waiting in `name` when the job looks for a deadlock.
  void poll_until(const char* name, const std::function<bool()>& done) const;
  /// For any other wait that polls. The timeline counts this thread as blocked while the result
  /// lives, which must end on this thread.
  std::shared_ptr<void> count_as_waiting() const;

  std::shared_ptr<State> state_;
};

}  // namespace landfall
