#pragma once

#include <deque>
#include <utility>

#include "failure/job_clock.hpp"

namespace landfall {

/// Dates a node's echo on its own clock. The job's clock leaves out a pause of the whole node, so
/// there the echo from before that pause still looks new.
class Echo {
 public:
  explicit Echo(Time now) : heard_at_(now) {}

  /// The node gives this sign of life, which is dated on the job's clock.
  void on_sign(Time date, const JobClock& clock) {
    if (date > std::exchange(newest_, date))
      unheard_.push_back({date, clock.local() - (clock.now() - date)});
  }
  /// A node that has not halted has heard this one as of `date`.
  void on_heard(Time date) {
    for (; !unheard_.empty() && unheard_.front().date <= date; unheard_.pop_front())
      vouch_for(unheard_.front().local);
  }
  void vouch_for(Time local) { heard_at_ = std::max(heard_at_, local); }

  Time heard_at() const { return heard_at_; }

 private:
  struct Sign {
    Time date;
    Time local;
  };

  std::deque<Sign> unheard_;
  Time newest_;
  Time heard_at_;
};

}  // namespace landfall
