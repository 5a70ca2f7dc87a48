#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "launcher/rendezvous/endpoint.hpp"
#include "launcher/restart/echo_sockets.hpp"
#include "launcher/restart/status.hpp"
#include "settings/settings.hpp"

namespace landfall {

/// Finds out by UDP echoes which other launchers' machines this one reaches on the network that the
/// engines use. The launchers' own connections may take another network, and are TCP.
///
/// Only a launcher that has answered before can count as unreachable, since a firewall may pass the
/// engines' ports alone. Each question goes out in two sizes, since a path may drop the larger.
///
/// It goes to each of the launcher's addresses, and one answer is enough. But without --interface,
/// a launcher that has lost its fastest cards is unreachable for half of --startup-timeout, and
/// then doubtful. A switch's reboot would otherwise leave the job on a slow network for good.
class DataProbe {
 public:
  DataProbe(std::uint64_t incarnation, const Settings& settings, const Meeting& meeting);

  /// Unless `is_needed`, it asks only those that are watched, or have yet to answer once.
  void advance(const std::vector<ProbeTarget>& targets, bool is_needed, Time now);
  /// Answers questions, and takes in answers. advance() does so too.
  void receive(Time now);
  int fd() const { return sockets_.fd(); }
  Time deadline() const;
  std::size_t targets() const { return peers_.size(); }

  /// Whether ranks here would find no card to join on, and so fail at once, without any silence.
  bool lacks_card() const;
  /// Since it became needed.
  ProbeResults results() const;

 private:
  struct Peer {
    ProbeTarget target;
    bool is_present = false;
    bool was_asked = false;
    bool has_answered = false;
    int unanswered = 0;  ///< Questions, not time, so that this launcher's own pause counts nothing.
    int unanswered_in_full = 0;
    int megabits = 0;  ///< Of the fastest card on which it has ever answered.
    Time slower_counts_at = kNever;
    Time next_question;

    bool is_believed() const { return has_answered || target.kind == ProbeTarget::Kind::proven; }
    bool is_unreachable() const;
    bool is_doubtful() const;
  };

  bool is_asked(const Peer& peer) const;
  void receive_on(int socket, Time now);
  void find_own_addresses();
  void ask(const ProbeTarget& target) const;

  std::string interface_;
  bool needs_any_card_;  ///< None is named, and the job spans machines.
  Duration wait_for_fastest_;
  Detours detours_;
  EchoSockets sockets_;
  ProbeTarget own_;
  std::map<std::uint64_t, Peer> peers_;  ///< By incarnation.
  bool is_needed_ = false;
  Time next_look_;
};

}  // namespace landfall
