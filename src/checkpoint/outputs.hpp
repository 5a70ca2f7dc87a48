#pragma once

#include <map>
#include <mutex>
#include <set>

#include "bootstrap/fields.hpp"
#include "checkpoint/output_cut.hpp"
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
    bool is_next = false;  ///< This attempt has put the checkpoint's file away, and begun another.
    bool is_settled = false;  ///< What earlier attempts wrote has been dealt with.
    OutputNote note;
    OutputMark first;          ///< As it was settled.
    OutputMark mark;           ///< In the last checkpoint.
    bool is_recalled = false;  ///< The restore has cut it back, and it is not registered yet.
    struct stat synced {};
    bool was_open = false;   ///< At the last checkpoint.
    bool is_active = false;  ///< It was open then, or had changed.
  };
  struct Saved {
    std::string absolute;
    std::string relative;  ///< To the working folder, which may differ on a spare.
    OutputMark mark;
    bool is_active = false;
    bool can_cut = true;
    FileIdentity restored{};  ///< What stood at the path as the restore ended.
  };
  enum class Moment { restore, registration, checkpoint };

  /// Takes it out of `saved_`.
  std::optional<OutputMark> take_saved(const Path& path);
  void settle(const Path& path, File& file, Moment moment);
  /// Notes it if another file has come to stand at `path`.
  void follow(const Path& path, File& file);
  /// Adds and gives the checkpoint's files that were in use, and are not open yet. The program may
  /// write or rename them before it registers them.
  std::vector<Path> recall();
  /// For a restore within the attempt.
  void go_back(const Path& path, File& file, const std::optional<OutputMark>& saved);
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
  bool has_warned_ = false;
  std::map<Path, File> files_;
  std::map<Path, Fd> presences_;  ///< By folder.
  std::vector<OutputWriter> writers_;
  std::vector<Saved> saved_;  ///< Of the restored checkpoint, and not registered since.
  std::set<Path> waived_;

  static Path path_of_folder();
};

}  // namespace landfall
