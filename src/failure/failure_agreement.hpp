#pragma once

#include <map>

#include "base/silence.hpp"
#include "transport/udp/egress.hpp"
#include "vote/vote_message.hpp"

namespace landfall {

/// After an alarm, gives all survivors the same answer on which steps were committed.
///
/// For a settling time each engine floods the cause, the steps whose fate somebody needs to know,
/// and the decisions that anybody had for them when the alarm reached it.
class FailureAgreement {
 public:
  FailureAgreement(const Node& node, Egress& egress);

  /// Keeps a commit for as long as another engine could still be waiting for it.
  void remember(const VoteMessage& decision, Time now);
  void forget_old(Time now);

  static std::optional<Cause> cause_in(const Datagram& alarm);
  void raise(const Cause& cause, Time now);
  // Call these after raise().
  void ask(const StepId& id);
  void receive(const Datagram& alarm);
  /// True once the settling time is over.
  bool poll(Time now);
  Time deadline() const { return next_flood_; }

  bool raised() const { return cause_.has_value(); }
  const Cause& cause() const { return *cause_; }
  std::vector<VoteMessage> commits() const;

 private:
  struct Memory {
    VoteMessage decision;
    Time when;
  };

  bool listens_to(int node);
  void flood();

  const Node& node_;
  Egress& egress_;
  Duration settling_time_;
  std::map<std::uint64_t, Memory> last_commits_;  ///< By context: no member is two steps behind.

  std::optional<Cause> cause_;
  std::map<StepId, std::optional<VoteMessage>> fates_;
  Silence since_alarm_;
  Duration elapsed_{};
  std::map<int, Duration> heard_;  ///< What elapsed_ was at each node's last alarm.
  Duration last_heard_{};
  Time last_flood_;
  int floods_ = 0;
  Time next_flood_ = kNever;
};

}  // namespace landfall
