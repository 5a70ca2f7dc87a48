#pragma once

#include <array>
#include <optional>

#include "checkpoint/area.hpp"
#include "checkpoint/disk_copies.hpp"
#include "checkpoint/holder.hpp"
#include "checkpoint/image.hpp"
#include "checkpoint/outputs.hpp"
#include "checkpoint/reshaping.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// One rank's checkpoints: the last that was confirmed, and room for the next.
///
/// Each holds the rank's own piece, and the second copies that it keeps for ranks of another node.
/// All calls are collective, and fail on all ranks or on none.
class Checkpoints {
 public:
  Checkpoints(Job& job, Memory& memory, const Registration& registration, Outputs& outputs);

  void save(std::uint64_t step, GivenParts given, detail::Language language);
  std::optional<std::uint64_t> restore(GivenParts given);
  /// If the program now gives up, no restart would help.
  void note_refusal(const std::string& reason) const;
  std::vector<std::size_t> saved_sizes();
  std::optional<std::uint64_t> step_on_disk();
  bool wait_for_disk();
  /// False for a Job that could not restore the run's checkpoint, and so has not ended that run.
  bool is_of_the_run() const { return confirmed_ || (disk_ && disk_->has_found_nothing()); }
  /// Not collective. Once the job is over, waits for the last checkpoint to reach the disk.
  void end() noexcept;
  /// The same for a job that leaves. It throws as soon as that fails.
  void leave(bool is_finished);

 private:
  using Counts = std::vector<std::uint64_t>;

  /// Room for one checkpoint.
  struct Room {
    explicit Room(Memory& memory) : own(memory), kept(memory) {}

    Area own;
    Area kept;
    std::vector<CheckpointPiece> theirs;  ///< What `kept` has room for, while `is_laid_out`.
    /// While this holds on all ranks, and none changes its size, nobody needs to announce a piece.
    bool is_laid_out = false;
    std::uint64_t sequence = 0;  ///< Of the checkpoint in `own`, until the next one is begun.
  };

  /// Who reads the pieces of a checkpoint that another number of ranks has made.
  struct Reading {
    std::vector<int> readers;  ///< By piece.
    std::vector<std::pair<HeldPiece, Manifest>> own;
  };

  Room& spare() { return rooms_[spare_]; }

  /// Before anything changes the spare room.
  void vacate_spare();
  /// Whether the next attempt is sure to get the checkpoint of `step`, which is the last.
  bool is_safe_to_move(std::uint64_t step);
  /// Asks the launcher for `progress_`. An agree() must follow.
  void catch_up();
  std::optional<Offer> agree_on_offer(GivenParts& given);
  /// agree(), which also throws unless all ranks give the same named arrays.
  bool agree_on_names(const std::vector<Signature>& signatures, std::optional<std::uint64_t> step,
                      bool raise = false);
  /// Tells ranks with an empty box the layers of the others. Throws if those differ.
  void share_layers(GivenParts& given);
  // These three give false or nothing if the checkpoint is lost.
  bool restore_on_same_ranks(const Offer& offer, GivenParts& given);
  bool restore_on_other_ranks(const Offer& offer, GivenParts& given);
  std::optional<Reading> share_out(const Offer& offer);
  /// Sets `loss_`, and ends the job unless the disk may yet have a checkpoint.
  void note_lost_pieces(std::uint64_t step, const std::vector<int>& ranks);
  /// Works out which cells go where. Throws if a rank wants one that nobody saved.
  void plan_moves(std::uint64_t step, Reshaping& reshaping);
  /// Sends them from the spare room's `kept` to its `own`.
  /// `root` has the arrays without a decomposition for all ranks, or is -1 if each has its own.
  void move_cells(std::uint64_t step, const Reshaping& reshaping, int root);
  /// Makes this rank's piece anew, with all that was saved, and commits it.
  HeldPiece remake(std::uint64_t step, Reshaping& reshaping, int root, const SavedOutput& output);
  /// Ends the job, since a checkpoint that was confirmed is nowhere to be had.
  [[noreturn]] void give_up() const;
  /// Brings each rank that lacks its own piece the other copy, into the spare room. If there is
  /// none, it sets `loss_` and returns false.
  bool fetch_missing(const Offer& offer, std::span<const std::uint8_t> is_missing,
                     std::optional<HeldPiece>& own);
  /// Sends `supply` to the rank that lacks it, and gets this rank's own from `source`, if it has
  /// any.
  void pass_piece(std::uint64_t step, const HeldPiece* supply, const std::vector<int>& source,
                  std::optional<HeldPiece>& own);
  /// Describes `piece` to `targets`, and returns what `sources` describe.
  std::vector<CheckpointPiece> announce(const CheckpointPiece& piece,
                                        const std::vector<int>& targets,
                                        const std::vector<int>& sources);
  /// For `theirs`. Ends with agree().
  void make_room(std::uint64_t step, std::uint64_t own_bytes,
                 const std::vector<CheckpointPiece>& theirs, bool fills_both_rooms);
  /// Sends so much of the spare room's own piece to the keepers, and receives `theirs`.
  std::vector<HeldPiece> replicate(std::uint64_t own_bytes,
                                   const std::vector<CheckpointPiece>& theirs);
  /// Replicates and commits the sealed image in the spare room, and gives it as a piece.
  HeldPiece commit_new(std::uint64_t step, const CheckpointPiece& own,
                       const std::vector<CheckpointPiece>& theirs);
  void commit(Offer checkpoint);
  /// Fills the arrays from a checkpoint that is committed, and their boxes from what has `moved`.
  void hand_out(const HeldPiece& image, GivenParts& given, std::uint64_t step,
                const Reshaping* moved = nullptr);
  /// No rank returns before all files are as at the checkpoint. A failure ends the job.
  void restore_output(std::optional<std::uint64_t> step, const Fields& fields);

  /// That takes memory. If one rank has none, all throw.
  void run(const Exchange& exchange);
  /// In at most three steps, for a table of any length in which each rank has set a few entries.
  template <class T>
  void take_maxima(std::vector<T>& table);
  /// Of values whose number only `root` knows.
  template <class Values>
  void broadcast(Values& values, int root);
  /// Gives each of `targets` all of `sent`.
  void exchange(Bytes sent, const std::vector<int>& targets, std::span<std::byte> received,
                const Counts& from);
  /// Keeps what `work` throws for agree(). Does nothing if there is such an error already.
  void attempt(const std::function<void()>& work);
  /// Throws on all ranks if one has an error, or if their values of `step` differ. Returns whether
  /// any gave `raise`. Leaves all with the furthest `progress_`.
  bool agree(std::optional<std::uint64_t> step, bool raise = false);

  Job& job_;
  LongWork::Check check_ = [this] { job_.check(); };
  const Registration& registration_;
  Outputs& outputs_;
  Holder holder_;
  std::optional<DiskCopies> disk_;
  std::vector<int> keepers_;
  std::vector<int> wards_;                  ///< The ranks whose keeper this is.
  std::vector<int> third_wards_;            ///< Those of them that have another keeper first.
  std::vector<std::uint64_t> launched_as_;  ///< As in CheckpointPiece, by rank.
  std::array<Room, 2> rooms_;
  int spare_ = 0;
  bool may_shrink_ = false;
  bool moves_by_disk_ =
      false;  ///< The next attempt's Job may lack ranks, and so the launchers' pieces.
  std::optional<Offer> confirmed_;
  std::optional<std::uint64_t>
      awaited_in_vain_;       ///< A step that did not reach the disk for a move.
  std::string loss_;          ///< Why the memory has no checkpoint, though one was confirmed.
  AttemptProgress progress_;  ///< As of the last commit, or of a later one by another Job.
  /// The largest hash of the named arrays that agree() has met, and the largest complement.
  std::array<std::uint64_t, 2> signatures_{};
  const char* call_ = "";
  std::optional<Error> error_;
};

}  // namespace landfall
