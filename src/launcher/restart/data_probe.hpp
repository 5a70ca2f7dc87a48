#pragma once

#include <netinet/in.h>

#include <string>
#include <vector>

#include "base/fd.hpp"
#include "base/time.hpp"
#include "launcher/restart/status.hpp"

namespace landfall {

/// Finds out by UDP echoes which other launchers' machines this one reaches on the network that the
/// engines use. The launchers' own connections may take another network, and are TCP.
///
/// Only a launcher that has answered before can count as unreachable, since a firewall may pass the
/// engines' ports alone. Each question goes out in two sizes, since a path may drop the larger.
class DataProbe {
 public:
  /// Where a launcher answers.
  struct Target {
    std::uint64_t incarnation = 0;  ///< 0 for one that is absent.
    std::uint32_t address = 0;
    std::uint16_t port = 0;  ///< Both in network byte order.
  };

  /// `interface` is the setting, and may be empty.
  DataProbe(std::uint64_t incarnation, std::string interface, bool is_local);

  /// The address is 0 if the engines take the same way as the launchers.
  const Target& own() const { return own_; }
  void aim(int line, const Target& target);

  /// Always answers. Unless `is_needed`, it asks only those that have yet to answer once.
  void advance(Time now, bool is_needed);
  int fd() const { return socket_.get(); }
  Time deadline() const;

  /// Whether, since it became needed, every launcher has answered or has had its time.
  bool is_conclusive() const;
  Incarnations unreachable() const;
  /// The others that do not answer in full size, which may be for a firewall or for fragments.
  Incarnations doubtful() const;

 private:
  struct Peer {
    Target target;
    bool is_present = false;
    bool has_answered = false;
    int unanswered = 0;  ///< Questions, not time, so that this launcher's own pause counts nothing.
    int unanswered_in_full = 0;
    Time next_question;

    bool is_unreachable() const;
    bool is_doubtful() const;
  };

  bool is_asked(const Peer& peer) const;
  Incarnations list(bool (Peer::*is_listed)() const) const;
  void find_own_address();
  void receive(Time now);

  std::string interface_;
  Fd socket_;
  Target own_;
  std::vector<Peer> peers_;
  bool is_needed_ = false;
  Time next_look_;
};

}  // namespace landfall
