#pragma once

#include <sys/types.h>

#include <future>
#include <list>
#include <map>
#include <set>

#include "bootstrap/fields.hpp"
#include "launcher/launch.hpp"
#include "launcher/restart/ledger.hpp"

namespace landfall {

/// Holds the memory files in which this machine's ranks keep their checkpoints, across attempts.
class CheckpointService {
 public:
  CheckpointService(const JobLayout& layout, int places) : ledger_(layout, places) {}

  /// `launch` has this launcher's place in the plan, and lasts as long as the attempt.
  void begin_attempt(const AttemptPlan& plan, const Launch& launch);
  /// Once the attempt's processes are gone. Frees all of their memory but the checkpoints.
  void end_attempt();
  /// Memory is freed on other threads, since it can take longer than a launcher may be silent.
  bool is_freeing();

  /// `is_nested` if the rank has yet to leave an earlier Job.
  void note_join(int rank, std::uint64_t command, bool is_nested);
  /// False if the request is not about checkpoints.
  bool serve(int rank, const Fields& request, Fd attached);

  int restarts() const { return restarts_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  CheckpointId name(int rank, const std::string& sequence);
  std::shared_ptr<const Fd> share(Fd file);
  void answer_fetch(int rank, const Fd& socket);
  void discard(std::vector<Deposit> deposits);

  Ledger ledger_;
  const Launch* launch_ = nullptr;
  std::uint32_t ballot_ = 0;
  int restarts_ = 0;
  Checkpoint base_;
  std::map<int, std::uint32_t> jobs_joined_;  ///< By rank, in this attempt.
  std::uint32_t jobs_ = 0;                    ///< The most of those.
  JobName job_;                               ///< The last to join.
  std::set<std::uint64_t> refused_;           ///< The commands that were denied the base.
  std::map<int, Deposit> arriving_;           ///< By rank.
  std::map<ino_t, std::weak_ptr<const Fd>> files_;
  std::list<std::future<void>> freeing_;
};

}  // namespace landfall
