#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <future>
#include <list>
#include <map>
#include <set>
#include <stdexcept>

#include "base/mapping.hpp"
#include "base/time.hpp"
#include "bootstrap/fields.hpp"
#include "launcher/launch.hpp"
#include "launcher/restart/folder_keeper.hpp"
#include "launcher/restart/ledger.hpp"
#include "launcher/restart/ownership.hpp"
#include "launcher/restart/piece_sender.hpp"
#include "launcher/restart/standard_input.hpp"

namespace landfall {

/// Holds the memory files in which this machine's ranks keep their checkpoints, across attempts.
class CheckpointService {
 public:
  /// The launcher has no descriptor left for a checkpoint.
  struct CannotHold : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  CheckpointService(const Launch& whole, int places, StandardInput& input)
      : whole_(whole), ledger_(whole.layout, places), input_(input) {}

  /// For each confirmed checkpoint that goes to the disk alone.
  void on_unheld(std::function<void(const Checkpoint&)> note) { note_unheld_ = std::move(note); }
  /// `launch` has this launcher's place in the plan, and lasts as long as the attempt.
  void begin_attempt(const AttemptPlan& plan, const Launch& launch, bool coordinates);
  /// The attempt has failed, and another may follow.
  void expect_restart() { folder_keeper_.keep(); }
  /// Once the attempt's processes are gone. Frees all of their memory but the checkpoints.
  void end_attempt();
  /// Memory is freed on other threads, since it can take longer than a launcher may be silent.
  void discard(std::vector<Deposit> deposits);
  bool is_freeing();
  /// Frees those of the pieces that it holds already.
  void inherit(const std::vector<Bequest>& bequests);
  /// As in Ledger, and only while no rank runs.
  void note_handed_back(int place, std::vector<Bequest> bequests);
  void note_damaged(const Bequest& copy) { ledger_.note_damaged(copy); }

  /// Frees the memory of a finished Job but its checkpoint, once no other process uses it.
  void advance(Time now);
  Time deadline() const;

  /// `process` is the launcher's own command.
  void note_start(int rank, pid_t process) { started_[rank] = process; }
  /// False if the request is not about checkpoints.
  bool serve(int rank, const Fields& request, pid_t sender, Fd attached);

  /// Asks the ranks to stop after their next checkpoint, if their program restores it. A move runs
  /// a script from its top, where an earlier Job would find its checkpoint replaced.
  void set_wants_to_move(bool wants) {
    attempt_.wants_to_move =
        wants && attempt_.may_move && attempt_.jobs_with_checkpoints.size() == 1;
  }
  bool asked_to_move() const { return attempt_.asked_to_move; }
  bool have_stopped_to_move() const { return attempt_.have_stopped_to_move; }

  int restarts() const { return attempt_.plan.restarts; }
  /// Why a rank here could not checkpoint or restore, unless a Job has joined or checkpointed
  /// since.
  const std::string& refusal() const { return attempt_.refusal; }
  const Headway& headway() const { return attempt_.ownership.headway(); }
  Ledger& ledger() { return ledger_; }
  /// Whether a restore or a checkpoint has been confirmed in the last attempt here.
  bool has_confirmed() const { return attempt_.ownership.has_confirmed(); }
  /// What the checkpoints that were stored here may depend on.
  const InputDigest& stored_input() const { return stored_input_; }

 private:
  using File = std::shared_ptr<const Fd>;
  using Files = std::set<std::weak_ptr<const Fd>, std::owner_less<>>;

  void trim_if(const std::function<bool(const File&)>& is_unused);
  void watch_files(const CheckpointId& origin);
  void answer_newest(int rank, const Fd& socket);
  /// Gives the answer to a kClaimRequest.
  Fields claim(const Fields& request);
  /// How many descriptors the launcher will have open in a restart.
  std::uint64_t count_descriptors() const;
  void store(int rank, const Fields& request);
  void confirm(const Fields& request);
  /// `at` is the request's InputMark.
  void note_input(const Fields& request, std::size_t at);
  std::shared_ptr<const Fd> share(Fd file);
  /// Remembers the first refusal.
  void answer(int rank, const Fields& fields, const Fd& socket);
  void answer_fetch(int rank, const Fields& request, Fd socket);

  /// What each attempt begins anew.
  struct Attempt {
    AttemptPlan plan{};
    const Launch* launch = nullptr;
    bool coordinates = false;
    int shortfall = 0;  ///< As in Checkpoint.
    Ownership ownership{plan.base, shortfall, plan.headway};
    std::string refusal{};
    int refused_rank = 0;
    std::uint64_t newest = 0;  ///< The highest sequence that a rank has stored.
    std::set<std::string> jobs_with_checkpoints{};  ///< They have asked for one, or made one.
    bool may_move = false;  ///< A Job has asked for the base, and so would restore it.
    bool wants_to_move = false;
    bool asked_to_move = false;
    bool have_stopped_to_move = false;
    Files files_of_base{};
    std::uint64_t most_descriptors = soft_limit(RLIMIT_NOFILE);
    std::uint64_t needed_descriptors = 0;  ///< From the first claim on.
  };

  const Launch& whole_;  ///< With all nodes.
  Ledger ledger_;
  StandardInput& input_;
  InputDigest stored_input_;
  std::function<void(const Checkpoint&)> note_unheld_;
  Attempt attempt_;
  FolderKeeper folder_keeper_;
  std::set<std::string> names_with_folders_;
  std::uint64_t folder_view_ = 0;
  std::map<int, pid_t> started_;     ///< By rank.
  std::map<int, Deposit> arriving_;  ///< By rank.
  std::map<ino_t, std::weak_ptr<const Fd>> files_;
  PieceSender sender_;
  Files in_use_;  ///< Of a finished Job.
  bool is_making_room_ = false;
  std::vector<std::pair<int, Fd>> awaiting_room_;  ///< Ranks, and the sockets for their answers.
  Time next_look_ = kNever;
  std::list<std::future<void>> freeing_;
};

}  // namespace landfall
