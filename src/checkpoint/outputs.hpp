#pragma once

#include <map>
#include <mutex>
#include <set>

#include "bootstrap/fields.hpp"
#include "checkpoint/output_moves.hpp"
#include "checkpoint/output_writer.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// The output files that one rank has declared to its Job, as docs/output.md has them. Any thread
/// may call. If a call throws, output may be lost, so the caller ends the job.
class Outputs {
 public:
  using Path = std::filesystem::path;

  /// Before the first restore or checkpoint. Only a job that `can_return`, by a restart or from its
  /// folder, needs notes, syncs and declarations.
  void attach(const OutputOwner& owner, bool can_return);
  /// `path` is canonical. `writer` is missing for a file that is never open at a checkpoint.
  void add(const Path& path, std::optional<OutputWriter> writer);
  void waive(const Path& path);
  /// Why move() must not be called, or nothing. Without `to`, it removes `from`.
  std::string find_obstacle(const Path& from, const Path& to);
  void move(const Path& from, const Path& to);
  /// Before the checkpoint of `step`. That of `safe` is the newest which no fault can take.
  void release(std::uint64_t step, std::optional<std::uint64_t> safe);
  /// Whether measure() has more to keep than the run's identity, which is its first field.
  bool has_files();

  /// The last checkpoint, of a job of `ranks`, may be restored by any number.
  void allow_other_sizes(int ranks);

  void flush();
  /// At a job's end. It leaves out the hooks of files that cannot be cut, whose library may have
  /// ended.
  void finish();
  /// After flush(). Syncs the files, and gives what a checkpoint keeps of them.
  Fields measure();
  /// Throws Error(Code::mismatch), after which the job may go on.
  void require_declared(detail::Language language);
  /// One on each file system where the program may have closed a file.
  std::vector<std::string> folders();
  /// After a restore, with what measure() gave for its checkpoint. No `step` if it found none.
  void rewind(std::optional<std::uint64_t> step, const Fields& fields);
  /// Drops the hooks, which may own the Job's memory.
  void clear();

 private:
  struct File {
    bool can_cut = true;
    bool is_by_path = false;  ///< The program opens it again without a word.
    bool is_settled = false;  ///< What earlier attempts wrote has been dealt with.
    FileIdentity identity;
    std::uint64_t first = 0;   ///< Its length as it was settled.
    OutputMark mark;           ///< In the last checkpoint.
    bool is_recalled = false;  ///< The restore has cut it back, and it is not registered yet.
    struct stat synced {};
    bool is_active = false;  ///< It was open at the last checkpoint, or had changed.
    bool is_in_use = false;  ///< No checkpoint has seen it finished, so it must stay.
  };
  struct Saved {
    std::string absolute;
    std::string relative;  ///< To the working folder, which may differ on a spare.
    OutputMark mark;
    bool is_active = false;
    bool can_cut = true;
  };
  enum class Moment { restore, registration, checkpoint };

  Path path_here(const Saved& saved) const;
  /// Takes it out of `saved_`.
  std::optional<Saved> take_saved(const Path& path);
  void settle(const Path& path, File& file, Moment moment);
  /// Whether the file has left `path`, or lost bytes of the last checkpoint.
  bool is_displaced(const Path& path, const File& file) const;
  /// Takes what is known at `top` or below it out of `files_` and `saved_`.
  std::map<Path, File> take_files(const Path& top, bool goes_on);
  /// No rank of a smaller job would cut back or undo what this one begins after such a checkpoint.
  void tie_run_to_size();
  void require_all_writers() const;
  OutputMoves& moves();
  void undo_moves(std::optional<std::uint64_t> count);
  /// Adds and gives the checkpoint's files that were in use, and are not open yet. The program may
  /// write or rename them before it registers them.
  std::vector<Path> recall();
  /// For a restore within the attempt.
  void go_back(const Path& path, File& file, const std::optional<Saved>& saved);
  /// Lets the writers of what was `before` go on at the `end` of `path`. They stay where they are
  /// without one, or if they are not so far and need not be.
  void reposition(const Path& path, FileId before, std::optional<std::uint64_t> end, bool is_exact);
  void flush_if(const std::function<bool(const OutputWriter&)>& is_wanted);

  std::recursive_mutex mutex_;  ///< A hook may register a file.
  Path folder_ = path_of_folder();
  std::chrono::steady_clock::time_point joined_ = std::chrono::steady_clock::now();
  OutputOwner owner_;
  bool can_return_ = false;
  bool has_begun_ = false;  ///< With a restore or a checkpoint.
  std::uint64_t here_ = identify_folder();
  std::uint64_t origin_ = here_;  ///< The working folder in which the lineage began.
  std::optional<OutputMoves> moves_;
  std::uint64_t unlisted_moves_ = 0;  ///< Of a job that cannot return.
  /// The steps of checkpoints, with their counts of moves. The first is safe, if `has_safe_`.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> counts_;
  bool has_safe_ = false;
  int ranks_ = 0;  ///< 0 until allow_other_sizes().
  bool is_tied_ = false;
  std::set<Path> swapped_;  ///< Open as an undo put another file there.
  std::map<Path, File> files_;
  std::map<Path, Fd> presences_;  ///< By folder.
  std::vector<OutputWriter> writers_;
  std::vector<Saved> saved_;  ///< Of the restored checkpoint, and not registered since.
  std::set<Path> waived_;

  static Path path_of_folder();
  static std::uint64_t identify_folder();
};

}  // namespace landfall
