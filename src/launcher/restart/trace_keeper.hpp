#pragma once

#include "launcher/restart/leaving.hpp"

namespace landfall {

/// What a machine remembers of its run, so that the run does not begin afresh.
class TraceKeeper : AgreementPart {
 public:
  TraceKeeper(LauncherState& state, const Leaving& leaving)
      : AgreementPart(state), leaving_(leaving) {}

  /// A rank here has stored its piece of that.
  void note_stored(const Checkpoint& stored);
  void hear_trace(const RunTrace& other);
  void follow_refusal(const Status& peer);
  void keep_trace();

  /// Once it is over: whether a later launcher with this run id may need status().trace.
  bool leaves_trace() const;
  /// Whether it has left so that a run with a checkpoint would not begin afresh.
  bool has_refused_lost_run() const;
  bool has_disk(const Launchers& idle) const;
  /// Whether a first plan may do with --min-nodes, since so many are left of this one's lost run.
  bool may_resume_without_some(const Launchers& idle) const;
  void heed_traces(Prospect& first) const;

 private:
  const Leaving& leaving_;
  bool saw_first_attempt_ = false;  ///< Otherwise it may not know of launchers that were lost.
};

}  // namespace landfall
