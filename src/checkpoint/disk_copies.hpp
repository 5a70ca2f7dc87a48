#pragma once

#include "checkpoint/area.hpp"
#include "checkpoint/holder.hpp"
#include "checkpoint/own_cache.hpp"
#include "checkpoint/writer_line.hpp"

namespace landfall {

/// A rank's part in keeping its job's checkpoints in --checkpoint-dir. The ranks agree on what is
/// written and read, and their nodes' writers do it. Calls are collective unless they say not.
class DiskCopies {
 public:
  /// Runs its argument, and throws on all ranks what that throws on any.
  using Together = std::function<void(const std::function<void()>&)>;

  /// What the job's first call is about.
  enum class Purpose { save, load, resume_from_memory };

  DiskCopies(Job& job, Memory& memory, const Registration& registration, const Holder& holder,
             Together together);

  /// Claims the folder, unless that is done. Throws Error(Code::mismatch) if it is not this job's.
  void open(Purpose purpose);
  /// The newest checkpoint that is whole on disk, with this rank's share of its pieces. Unless it
  /// is forgotten, the next checkpoint is taken for its restore, and is not written again.
  std::optional<Offer> load(bool takes_any_ranks);
  bool has_loaded() const { return loaded_.has_value(); }
  bool has_found_nothing() const { return has_found_nothing_; }
  void forget_loaded();
  /// Not collective. The runs that have claimed the folder, as far as it has answered.
  const std::vector<std::uint64_t>& claimants() const { return claimants_; }

  /// Before `own` is changed, which holds this rank's piece of checkpoint `sequence`. If that is
  /// still being written, `own` gets other memory.
  void vacate(Area& own, std::uint64_t sequence);
  /// Not collective. Before a new piece leaves this rank.
  void sync_closed_files(const Fields& output_folders);
  /// Once this rank's launcher has the checkpoint. A barrier must follow.
  void store(std::uint64_t sequence, const Offer& checkpoint, const Fields& output_folders);
  /// Without our launcher, it waits for the disk.
  void confirm(std::uint64_t sequence);

  std::optional<std::uint64_t> step_on_disk();
  /// The newest of this Job's that is on disk, or 0.
  std::uint64_t sequence_on_disk();
  /// For the last confirmed checkpoint, which has that step.
  bool wait(std::uint64_t step);
  /// These two are as in WriterLine, and not collective.
  void leave(bool is_finished);
  void end() noexcept { line_->end(); }

 private:
  bool on_any_rank(bool holds) const;
  bool claim(Purpose purpose);
  /// Tells all launchers how node 0 has found the folder, and all ranks who has had it.
  void share_view();
  /// Whether every node sees node 0's claim, and may write there. A job that has a checkpoint in
  /// memory is only told if not, since an error would lose that.
  void check_nodes(bool may_refuse);
  /// One try of wait().
  bool flush(std::uint64_t step);
  /// Gives the answer if it is one, or says that the data is damaged. Otherwise ends the job.
  WriterLine::Answer read(const char* kind, const Fields& arguments);
  /// Nothing if any rank's piece is damaged.
  std::optional<Offer> load_pieces(const Fields& key, std::uint64_t step, std::uint64_t ranks);
  [[noreturn]] void refuse(Code code, const std::string& reason) const;
  [[noreturn]] void give_up(const std::string& reason) const;
  std::string describe_stall(Duration waited) const;
  void send_orders();
  void abort_if_output_is_lost();

  Job& job_;
  const Registration& registration_;
  const Holder& holder_;
  Together together_;
  Settings settings_ = settings_from_environment();
  OwnCache own_cache_{job_, disk::patience_of(settings_)};
  bool is_first_on_node_ = true;
  std::optional<WriterLine> line_;
  bool is_open_ = false;
  bool has_found_nothing_ = false;
  bool takes_any_ranks_ = false;
  bool is_checked_ = false;    ///< Whether check_nodes() has had its answer.
  bool awaits_claim_ = false;  ///< Node 0's writer has not answered kOpen.
  bool is_stalled_ = false;    ///< This rank has given up waiting for its writer.
  std::uint64_t view_ = 0;     ///< As in Tenancy.
  std::vector<std::uint64_t> claimants_;
  /// Holds the pieces that were loaded, or one that two later checkpoints have overtaken on its way
  /// to the disk.
  Area aside_;
  std::optional<Offer> loaded_;
  std::uint64_t target_ = 0;  ///< As in disk::next_target().
  std::uint64_t confirmed_ = 0;
  std::uint64_t inherited_ = 0;  ///< The one that was restored from an earlier attempt's memory.
  bool inherits_next_ = false;
  std::uint64_t stored_step_ = 0;
};

}  // namespace landfall
