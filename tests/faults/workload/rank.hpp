#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <vector>

#include "area.hpp"
#include "draw.hpp"
#include "history.hpp"
#include "options.hpp"

namespace workload {

/// A team and its steps.
struct Group {
  landfall::Team team;
  Sequence steps;
};

/// Thrown in a forked child, so that it runs every destructor on its way out.
struct ForkedChild {};

/// What all parts of the workload share on one rank.
class Rank {
 public:
  /// Collective: forms the teams.
  Rank(landfall::Job& job, History& history, const Options& options);
  Rank(const Rank&) = delete;
  Rank& operator=(const Rank&) = delete;
  ~Rank() { history_->before_each_call({}); }

  landfall::Job& job() const { return *job_; }
  History& history() const { return *history_; }
  const Options& options() const { return *options_; }
  /// The largest block for one pair.
  std::size_t block() const { return block_; }
  /// Choices that differ from rank to rank.
  Draw& own() { return own_; }

  Group& world() { return groups_[0]; }
  Group& row() { return groups_[1]; }
  Group& column() { return groups_[2]; }
  /// One of the overlapping teams, or null if this rank is not in the one drawn.
  Group* any_group(Draw& shared);
  /// A sequence that all members of `group`, and only they, number alike.
  Sequence new_sequence(const Group& group) { return join_sequence(count_sequence(), group); }
  /// The same in two parts, of which all ranks of the job make the first.
  std::uint32_t count_sequence() { return ++sequences_; }
  Sequence join_sequence(std::uint32_t number, const Group& group);

  /// Collective for symmetric memory. The area lives as long as this object.
  Area& new_area(Memory memory, std::size_t bytes, std::size_t lead = 0);
  std::deque<Area>& areas() { return areas_; }

  /// Collective. Ends the set-up and starts the clock.
  void begin_work();
  void barrier(Group& group);
  /// Sometimes dawdles over a buffer while the other ranks run ahead.
  void read_slowly();
  /// Does what --act says, once its time has come.
  void act_if_due();
  void leave_if_due();
  /// Whether this rank is to do `act`, and its time has come.
  bool due(std::string_view act) const;
  void mark_acted() { acted_ = true; }
  double seconds_running() const;

 private:
  void split(int colour, int key);
  bool begin_act(std::string_view act);

  landfall::Job* job_;
  History* history_;
  const Options* options_;
  std::size_t block_;
  Draw own_;
  std::vector<Group> groups_;
  std::uint32_t sequences_ = 0;
  std::deque<Area> areas_;
  std::chrono::steady_clock::time_point started_;
  bool acted_ = false;
};

}  // namespace workload
