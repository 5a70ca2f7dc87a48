#pragma once

#include <functional>
#include <optional>

#include "base/time.hpp"
#include "bootstrap/fields.hpp"
#include "bootstrap/launcher_checkpoints.hpp"
#include "bootstrap/packet.hpp"
#include "checkpoint/registration.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// The checkpoint to restore, with the part of it that this rank is to read.
struct Offer {
  std::uint64_t step = 0;
  std::vector<HeldPiece> pieces;
  bool is_base = false;  ///< An earlier attempt left these bytes with the launchers.
  int ranks = 0;         ///< Of the job that made it.
};

/// How far the attempt has come.
struct AttemptProgress {
  std::uint64_t sequence = 0;  ///< The highest that the launcher has been given, by any Job.
  InputMark input{};
  bool moves = false;  ///< The job is to leave a slow machine or to grow, after this checkpoint.
};

/// All are 0 if the job cannot restart.
struct LauncherNumbers {
  std::uint64_t run = 0;
  std::uint64_t attempt = 0;
  std::uint64_t launcher = 0;     ///< Its --node-rank.
  std::uint64_t folder_view = 0;  ///< The last that note_folder() has given it.
  std::uint64_t coordinates = 0;  ///< As in Site.
  AttemptProgress progress{};
  bool may_shrink = false;
  bool has_lacked_ranks = false;  ///< In an earlier attempt, a Job had only some.
};

/// A rank's line to the launcher that holds its checkpoints. If the job cannot restart there is
/// none, and the calls do nothing.
class Holder {
 public:
  /// Collective. Throws Error(Code::mismatch) unless all ranks give the Job the same name, which it
  /// may lack only if it needs none, and all or none have a --checkpoint-dir.
  Holder(Job& job, const Registration& registration);

  /// Flushes the program's output, and ends the job if any is lost.
  void flush() const;
  /// Before each checkpoint. Throws Error(Code::mismatch) if another Job has this one's name,
  /// or if no restart could get the checkpoint.
  void claim();
  /// If not, a restart has only the disk.
  bool holds() const { return holds_; }
  AttemptProgress progress() const { return numbers().progress; }
  LauncherNumbers numbers() const;
  void note_refusal(const std::string& reason) const { tell(kRefusedRequest, {reason}); }
  /// The Job uses its --checkpoint-dir. `view` is as in disk::Tenancy.
  void note_folder(std::uint64_t view) const;
  /// Returns once the launcher holds the pieces.
  void store(const AttemptProgress& progress, const Offer& checkpoint) const;
  void confirm(const AttemptProgress& progress, std::uint64_t step) const;
  /// Stops the process, which the launcher then kills. The program must not see an error, nor do
  /// work that the next attempt repeats.
  [[noreturn]] void stop_to_move() const;
  /// What an earlier attempt left. Throws Error(Code::mismatch) if this Job may not have it.
  std::optional<Offer> fetch();
  /// After a fetch() that gave nothing: the Job has had a checkpoint, so it must not begin afresh.
  bool has_lost_checkpoint() const { return has_lost_checkpoint_; }

 private:
  void require_name() const;
  void tell(const char* kind, Fields arguments, int attached = -1) const;
  /// Gives the socket on which the launcher answers.
  Fd open_question(const char* kind, Fields arguments) const;
  /// Gives its only answer.
  Fields ask(const char* kind, Fields arguments = {}) const {
    return unpack(receive(open_question(kind, std::move(arguments))).bytes);
  }
  Packet receive(const Fd& answers) const;
  /// Ends the job, since the other ranks cannot know that this one has no launcher.
  [[noreturn]] void give_up(const std::string& reason) const;
  /// Tries until `succeeds`, which takes about `each_try`. Throws once the job has ended.
  void keep_trying(Duration each_try, const std::function<bool()>& succeeds) const;

  Job& job_;
  const Registration& registration_;
  Duration silence_;
  int socket_;
  /// A launcher holds only checkpoints of all its ranks. Other Jobs restart from the disk.
  bool holds_;
  bool has_claimed_ = false;
  bool has_lost_checkpoint_ = false;
};

}  // namespace landfall
