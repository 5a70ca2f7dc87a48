#pragma once

#include "checkpoint/disk/folder.hpp"

namespace landfall::disk {

inline constexpr Duration kLeasePeriod = std::chrono::milliseconds(250);

// In place of a view. They are less than any hash, so the greatest that a launcher has tells most.
inline constexpr std::uint64_t kNoViewYet = 1;
inline constexpr std::uint64_t kViewWasRefused = 2;

struct Superseded : Refusal {
  explicit Superseded(const Folder& folder, const std::string& successor = "a later job")
      : Refusal(successor + " has taken over " + folder.path().string()) {}
};

/// This job's claim was made where a disk was missing, and that is back. It ends the writer, since
/// a new one claims the folder as a restart does.
struct Remounted : std::runtime_error {
  explicit Remounted(const Folder& folder)
      : runtime_error(folder.path().string() + " is back, as an earlier attempt has left it") {}
};

/// One Job's use of a folder. Claims are numbered, and only the newest may add checkpoints.
///
/// The lease only keeps a second job from taking a folder by mistake. If it misleads, as when the
/// first is paused, that one finds the newer claim and stops writing, and so do its restarts.
class Tenancy {
 public:
  enum class Right {
    none,
    resume,  ///< The job has the run's checkpoint from memory, so it may be a finished one.
    adopt,   ///< The user hands the checkpoints to this job, whoever made them.
  };

  struct Patience {
    Duration with_silence;  ///< A lease that stays the same for so long is a dead job's.
    Duration with_closing;
  };

  Tenancy(Folder folder, Claim claim, std::uint64_t earlier_view = 0)
      : folder_(std::move(folder)), claim_(std::move(claim)), view_(earlier_view) {}

  /// For node 0. Throws Refusal, or DiskError, after which it may be called again.
  void take(Right right, const Patience& patience);
  /// Throws Refusal if a job is using the folder. It changes nothing.
  void require_idle(const Patience& patience) {
    examine(folder_.newest_claim(), Right::adopt, patience);
  }
  /// After a take() that was entitled but has failed. Shuts out the last job by a rename, which
  /// needs no room. If it returns true, this job may remove checkpoints without a claim.
  bool displace();
  /// Whether take() got as far as to find that the checkpoints are this job's.
  bool is_entitled() const { return follows_.has_value(); }
  /// A hash of how take() found the folder, or 0. The launchers keep it for the run's next attempt.
  std::uint64_t view() const { return view_; }
  /// For the other nodes. Says whether node 0's claim is there.
  bool find();
  bool is_held() const { return number_ != 0; }
  /// Throws Superseded if another job has taken the folder since.
  void check() const;
  /// Whether it has a claim, or at least has shut out the last job.
  bool can_record_end() const { return is_held() || has_displaced_; }
  /// `has_ended` is whether the job has nothing more to do.
  void release(bool has_ended) const;
  /// Before take(). The job restores only named arrays.
  void allow_other_ranks() { allows_other_ranks_ = true; }

  const Folder& folder() const { return folder_; }
  const Claim& claim() const { return claim_; }
  Key key_of(std::uint64_t sequence) const { return {number_, sequence, claim_.id}; }
  /// Comes after the checkpoints of all earlier claims, and before this one's.
  Key first_key() const { return {next_}; }
  Path lease() const { return folder_.path_of_claim(number_) / kLeaseFile; }

 private:
  /// The run_or_id() of all that have claimed the folder.
  std::set<std::uint64_t> past_runs() const;
  /// What displace() renames to.
  std::string own_mark() const;
  /// The same, until it has seen that the last job has added nothing.
  std::string pending_mark() const;
  /// For a job that has found another claim or mark than its own.
  [[noreturn]] void give_way() const;
  std::uint64_t view_of(std::uint64_t newest) const;
  bool is_superseded(std::uint64_t newest, Right right) const;
  void examine(std::uint64_t newest, Right right, const Patience& patience);
  bool is_in_use(std::uint64_t number, const Claim& last, const Patience& patience) const;
  void check_neighbours() const;
  void check_end(const Claim& last) const;
  /// False if another job was sooner.
  bool publish(std::uint64_t number);

  Folder folder_;
  Claim claim_;
  std::uint64_t view_;
  Key newest_sealed_;  ///< When the folder was examined.
  std::uint64_t number_ = 0;
  std::uint64_t next_ = 1;  ///< The number that the claim is to get.
  bool has_displaced_ = false;
  bool allows_other_ranks_ = false;
  std::optional<std::uint64_t> follows_;  ///< The newest claim when the folder was examined.
};

}  // namespace landfall::disk
