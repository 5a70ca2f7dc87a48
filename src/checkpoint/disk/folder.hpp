#pragma once

#include <compare>
#include <functional>
#include <optional>

#include "checkpoint/disk/format.hpp"

namespace landfall::disk {

/// Names a checkpoint on disk, and orders them. The default is before all.
struct Key {
  std::uint64_t claim = 0;  ///< The number of the claim under which it was written.
  std::uint64_t sequence = 0;
  /// That claim's id. Numbers begin again in a folder that was emptied, and a paused writer from
  /// before must not hit a new checkpoint.
  std::uint64_t id = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const Key&) const = default;
};

inline constexpr Key kAfterAll{UINT64_MAX};

inline constexpr const char* kRecordFile = "record";
/// An empty file in a checkpoint's folder, and an empty folder or file in the job's. It tells a
/// checkpoint that was lost from one that was never finished.
inline constexpr const char* kWasWholeFile = "was-whole";
inline constexpr const char* kOwnerFile = "owner";
// A claim has one of these five. Only a rename changes which, since that works on a full disk.
inline constexpr const char* kLeaseFile = "lease";
inline constexpr const char* kReleasedFile = "released";
inline constexpr const char* kEndedFile = "ended";
inline constexpr const char* kFinishedFile = "finished";
inline constexpr std::string_view kTakenPrefix = "taken-by-";
// With a Job's id, these end the taken mark of a run that had no room for a claim.
inline constexpr std::string_view kEndedInfix = "-ended-";
inline constexpr std::string_view kFinishedInfix = "-finished-";
/// Begins the name of what is being written or removed.
inline constexpr std::string_view kScratchPrefix = "tmp-";

/// How a claim's lease file begins. Only a change of it means anything, so no clocks must agree.
struct Beat {
  std::uint64_t count = 0;
  std::uint64_t is_closing = 0;  ///< The job has ended, and its last checkpoint is being written.
};

/// The folder of one job's checkpoints: the names in it, and reading them.
class Folder {
 public:
  /// `root` is --checkpoint-dir.
  Folder(Storage& storage, const Path& root, const std::string& job_name);
  static Folder at(Storage& storage, const Path& path);
  /// Those in `root` that are used. `is_closed` is told of each that this user may not read.
  static std::vector<Folder> all_in(Storage& storage, const Path& root,
                                    const std::function<void(const DiskError&)>& is_closed = {});

  Storage& storage() const { return *storage_; }
  const std::string& job_name() const { return job_name_; }
  const Path& path() const { return path_; }
  Path root() const { return path_.parent_path(); }
  Path path_of(const Key& key) const;
  Path path_of_claim(std::uint64_t number) const;

  /// Both give the newest first.
  std::vector<std::uint64_t> claims() const;
  std::vector<Key> checkpoints() const;
  bool is_used() const { return !claims().empty() || !checkpoints().empty(); }
  /// Nothing if both of its copies are damaged.
  std::optional<Claim> claim(std::uint64_t number) const;
  /// An adoption counts only once the folder has the new name, so that one rename does it all.
  bool awaits_rename(const Claim& claim) const {
    return claim.is_adoption() && claim.owner.name != job_name_;
  }
  /// 0 if there is none.
  std::uint64_t newest_claim() const;
  /// The newest claim that counts, or 0.
  std::uint64_t last_claim() const;
  bool claim_has(std::uint64_t number, const char* file) const;
  /// The name that begins with kTakenPrefix, if the claim has one.
  std::optional<std::string> taken_mark(std::uint64_t number) const;
  /// Whether its job has left with nothing more to do, however the program then ended.
  bool has_ended() const;
  /// Whether `--resume-as` is the last to have claimed it.
  bool is_reopened() const { return claim(last_claim()).value_or(Claim{}).is_adoption(); }
  /// Whether its caller has then marked it.
  bool is_finished() const;
  /// Whether it has or had a record, which it gets only once all its parts are synced.
  bool is_sealed(const Key& key) const;
  /// Key{} if there is none.
  Key newest_sealed() const;
  /// Also if all of them have since been lost.
  bool has_sealed() const { return was_whole() || newest_sealed() != Key{}; }
  bool was_whole() const;

  /// It has one piece for each rank.
  Record record_of(const Key& key) const;
  /// Whether both have the same step and bytes, as when a restore from memory was written again.
  bool are_alike(const Key& one, const Key& other) const;
  /// The newest before `limit` whose record can be read. `passes_over` is told of damaged ones.
  std::optional<std::pair<Key, Record>> newest(
      const Key& limit = kAfterAll,
      const std::function<void(const Key&, const DiskError&)>& passes_over = {}) const;
  /// Gives `take` each slice and its offset in the piece, and throws at the end if it is damaged.
  void read_piece(const Key& key, const Piece& piece,
                  const std::function<void(std::uint64_t, Bytes)>& take) const;
  /// Reads every byte, and throws DiskError if a restore would. Describes any other flaw.
  std::optional<std::string> verify(const Key& key) const;

 private:
  /// False if that former lease is another claim's.
  bool is_own_mark(std::uint64_t number, const std::string& file) const;

  Storage* storage_;
  std::string job_name_;
  Path path_;
};

bool names_checkpoint(const std::string& name);

/// "job 'sea'" or "a job with no name"
std::string name_job(const std::string& name);

/// Gives nothing if what `read` needs is damaged.
template <class Read>
std::optional<std::invoke_result_t<Read>> unless_damaged(Read read) try {
  return read();
} catch (const DiskError& error) {
  if (!error.is_damage()) throw;
  return std::nullopt;
}

}  // namespace landfall::disk
