#pragma once

#include <map>
#include <optional>
#include <set>

#include "launcher/rendezvous/rendezvous.hpp"
#include "launcher/run_id.hpp"

namespace landfall {

/// What node 0 decides for all launchers: who is in, and what each gather's answer is. It owns no
/// socket and reads no clock.
class Hub {
 public:
  struct Admission {
    std::optional<int> node;
    /// Why not. Empty if the guest should simply try again.
    std::string refusal;
  };

  Hub(Party party, Time now);
  /// For launchers that have met already.
  explicit Hub(Party party) : party_(std::move(party)), started_(true) {}

  /// `join` is the first message of a guest of this run.
  Admission admit(const Fields& join, Time now);
  /// A launcher that does not belong to `own` has called.
  void note_outsider(const Badge& outsider, const RunId& own);
  void receive(int node, const Fields& fields, Time now);
  /// Its connection has broken since the start, and it may call again.
  void miss(int node) { lost_.insert(node); }
  void lose(int node, const std::string& reason);
  void check_deadline(Time now);
  /// As in Rendezvous.
  void excuse(Duration pause);

  bool has_started() const { return started_; }
  bool is_gathering() const { return !closed_ && !parts_.empty(); }
  bool has_part(int node) const { return parts_.contains(node); }
  bool has_finished(int node) const { return finished_.contains(node); }
  bool has_vacancy() const { return !lost_.empty() || !finished_.empty(); }
  bool has_succeeded() const { return !failed_ && std::ssize(finished_) == party_.nodes; }
  Time deadline() const;
  /// Messages for every member, node 0 included.
  std::vector<Fields> take_broadcasts();

 private:
  bool forming() const { return !started_ && !failed_; }
  void start_if_complete();
  void add_part(int node, const std::string& bytes, Time deadline);
  void close(const Fields& fields);
  void fail(const std::string& reason);
  /// Names the nodes that are not keys of `present`.
  std::string name_missing(const auto& present) const;

  Party party_;
  std::map<int, Time> members_;  ///< With the time until which each waits for the start.
  std::string outsider_;         ///< Describes the last one, for the error at the deadline.
  std::set<int> finished_;
  std::set<int> lost_;  ///< Since the start.
  std::map<int, std::string> parts_;
  Time gather_deadline_ = kNever;
  bool started_ = false;
  bool closed_ = false;
  bool failed_ = false;
  bool has_stopped_ = false;
  PartialJob partial_job_;
  std::vector<Fields> broadcasts_;
};

}  // namespace landfall
