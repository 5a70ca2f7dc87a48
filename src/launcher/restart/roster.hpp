#pragma once

#include <map>
#include <vector>

#include "base/time.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// A shorter cut can reach the silence limit, with a heartbeat's period and the new call after it.
inline constexpr Duration kCallingAgain = std::chrono::seconds(2);

/// What has become of a member's ranks in the current attempt.
enum class Fate { unknown, succeeded, failed_after_leaving, broken };

struct Peer {
  Status status;  ///< The last that was heard, or an empty one.
  Duration heard_at{};
  Duration present_since{};
  bool is_present = false;  ///< It is heard, and has neither exited nor been turned away.
  bool is_silent = false;   ///< For longer than a short cut can explain.
  bool is_gone = false;
  Fate fate = Fate::unknown;

  bool has_exited() const { return is_gone || is_final(status.phase); }
};

/// The launchers that one hears, itself included. From them it finds its role, and whom to call.
/// Times count only while the launcher runs.
class Roster {
 public:
  Roster(const LauncherId& own, Succession succession, Duration silence);
  Roster(Roster&&) = default;

  /// It stays in place when the Roster is moved.
  Status& own() { return own_->status; }
  /// An empty one for a launcher that is not listed.
  const Peer& operator[](const LauncherId& id) const;
  bool contains(const LauncherId& id) const { return peers_.contains(id); }
  /// The process that stands for a --node-rank wherever no plan names one.
  const Peer& best(int launcher) const;
  const std::map<LauncherId, Peer>& all() const { return peers_; }

  const Status& hear(Status status, Duration now);
  void note_gone(const LauncherId& id);
  /// Also forgets what it has said.
  void dismiss(const LauncherId& id);
  Fate& fate_of(const LauncherId& id) { return peers_.at(id).fate; }
  void forget_fates();

  /// Sets the own status's `heard` and `role`. `first_nodes` run node 0 in the newest plans.
  void advance(Duration now, std::vector<LauncherId> first_nodes);
  // These three hold as of the last advance().
  /// By id.
  const std::vector<const Peer*>& present() const { return present_; }
  /// Those whose Outlook this launcher goes by. Empty unless it is a follower.
  const std::vector<const Status*>& guides() const { return guides_; }
  const Wanted& wanted() const { return wanted_; }
  /// Whether the two should be connected, so that silence between them is a fault.
  bool expects(const LauncherId& id) const;
  const Succession& succession() const { return succession_; }

 private:
  void choose_role();
  void choose_calls(Duration now);

  Succession succession_;
  Duration silence_;
  std::map<LauncherId, Peer> peers_;
  Peer* own_;
  std::vector<LauncherId> first_nodes_;
  std::vector<const Peer*> present_;
  std::vector<const Status*> guides_;
  Wanted wanted_;
  Duration searches_since_{};
};

}  // namespace landfall
