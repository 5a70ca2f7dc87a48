#pragma once

#include <string>

#include "base/fd.hpp"
#include "launcher/restart/roll.hpp"

namespace landfall {

/// Keeps a launcher's vote for its successor on the same machine, in shared memory that it locks.
/// Whoever gets the lock has proof that the last holder is dead. A reboot loses the record, and
/// rightly: no file can tell a machine that was reset from a copy of one that still runs.
///
/// Where the record cannot be had, the launcher goes without, and no vote passes on.
class VoteRecord {
 public:
  /// The rendezvous port and the node rank tell it from other launchers' records on the machine.
  VoteRecord(int port, int launcher);
  VoteRecord(const VoteRecord&) = delete;
  VoteRecord& operator=(const VoteRecord&) = delete;
  ~VoteRecord();

  /// At first the predecessor's, or one of no run.
  const Vote& vote() const { return vote_; }
  /// Before any other launcher hears what the vote was used for.
  void write(const Vote& vote);
  /// Once no successor can have a use for it.
  void remove();

 private:
  std::string name_;
  Fd file_;
  Vote vote_;
};

}  // namespace landfall
