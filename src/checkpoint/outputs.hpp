#pragma once

#include <map>
#include <mutex>

#include "bootstrap/fields.hpp"
#include "checkpoint/output_journal.hpp"
#include "checkpoint/output_writer.hpp"
#include "landfall/job.hpp"

namespace landfall {

/// The output files that one rank has declared to its Job, as docs/output.md has them. Any thread
/// may call. If a call throws, output may be lost, so the caller ends the job.
/// journal/output-design.md has the reasons.
class Outputs {
 public:
  using Path = std::filesystem::path;

  /// Before the first restore or checkpoint. Only a job that `can_return`, by a restart or from its
  /// `folder`, needs notes, syncs and declarations.
  /// Jobs that are each a part of one launch may have one name.
  void attach(const OutputOwner& owner, const std::string& name, const std::string& folder,
              bool can_return, bool is_part);
  /// The launches that have claimed that folder.
  void meet(const std::vector<std::uint64_t>& claimants);
  /// `path` is canonical. `writer` is missing for a file that is never open at a checkpoint.
  void add(const Path& path, std::optional<OutputWriter> writer);
  void waive(const Path& path);
  /// Why move() must not be called, or nothing. Without `to`, it removes `from`.
  std::string find_obstacle(const Path& from, const Path& to);
  void move(const Path& from, const Path& to);

  void flush();
  /// Before a checkpoint. No fault can take that of the sequence `safe`, or any earlier.
  void release(std::uint64_t safe);
  /// After flush(). Syncs the files, and gives what a checkpoint keeps of them.
  Fields measure();
  /// Whether measure() has more to keep than the run's identity, which is its first field.
  bool has_files();
  /// Throws Error(Code::mismatch), after which the job may go on.
  void require_declared(detail::Language language);
  /// One on each file system where the program may have closed a file.
  std::vector<std::string> folders();
  void confirm(std::uint64_t sequence);

  /// After a restore, with what measure() gave for its checkpoint. No `step` if it found none.
  /// All ranks call it, and it ends with their `barrier`. Then each cuts its files back.
  void undo(std::optional<std::uint64_t> step, const Fields& fields, int ranks,
            const std::function<void()>& barrier);
  void cut_files();

  /// At a job's end. It leaves out the hooks of files that cannot be cut, whose library may have
  /// ended.
  void finish();
  /// Drops the hooks, which may own the Job's memory.
  void clear();

 private:
  struct File {
    bool can_cut = true;
    std::optional<bool> was_cut;  ///< Whether it could be, if the restored checkpoint has it.
    OutputMark mark;              ///< In the last checkpoint.
    bool is_active = false;       ///< It was open then, or had changed.
    bool was_missing = false;     ///< Its path was registered, and the file not made yet.
    bool is_in_use = false;       ///< It was registered, and no checkpoint has seen it finished.
    bool is_by_path = false;      ///< The program opens it again without a word.
    bool is_checked = false;      ///< The restore found nothing to undo in it.
    bool is_taken = false;        ///< It is cut back, and has this rank's note.
    FileIdentity identity;
    struct stat synced {};
  };
  /// How a file comes to be taken.
  enum class Way {
    unwritten,  ///< By the rules, the program has not written to it yet.
    going_back,
    as_it_is,
    renamed,  ///< The journal has it under its last name.
  };

  OutputJournal& journal();
  /// A file of the checkpoint may have two paths, if the working folder is another.
  void follow_alias(const Path& path);
  LastWriter last_writer(const Path& path) const;
  OutputFacts examine(const Path& path, const File& file, const LastWriter& last) const;
  /// Takes the file, or refuses it.
  void settle(const Path& path, File& file, Way way);
  /// The same for one of the checkpoint that is not registered, and so is never refused.
  void recall(const Path& path, File& file);
  void take(const Path& path, File& file, const LastWriter& last, OutputVerdict verdict,
            const FileTimes& times);
  void hold_presence(const Path& path);
  /// Whether the file has left `path`, or lost bytes of the last checkpoint.
  bool is_displaced(const Path& path, const File& file) const;
  void measure(const Path& path, File& file, int descriptor, bool is_last);
  /// Takes what is known at `top` or below it out of `files_`.
  std::map<Path, File> take_files(const Path& top, bool goes_on);
  std::string describe_run() const;
  /// Gives whether the checkpoint was made with the same folder and name.
  bool read_run(std::optional<std::uint64_t> step, const Fields& fields);
  void read_files(const Fields& fields, bool is_same_home);
  /// Notes what is open, before any rank changes it.
  void watch_open_files();
  void unbegin(const Path& path, std::uint64_t length, bool is_made);
  /// Takes the descriptors to what stands at their paths now.
  void follow_open_files();

  std::recursive_mutex mutex_;  ///< A hook may register a file.
  Path folder_ = path_of_folder();
  std::uint64_t here_ = identify_folder();
  std::uint64_t origin_ = here_;  ///< The working folder in which the lineage began.
  OutputKin kin_;
  Path home_;  ///< The job's own folder of checkpoints.
  bool can_return_ = false;
  bool has_begun_ = false;      ///< With a restore or a checkpoint.
  bool is_going_back_ = false;  ///< By a restore within the attempt.
  std::optional<OutputJournal> journal_;
  /// Counts of the journal: at the last measure(), and at the newest checkpoint that is safe.
  std::uint64_t measured_count_ = 0, safe_count_ = 0;
  std::optional<std::chrono::steady_clock::time_point> measured_at_;
  std::map<std::uint64_t, std::uint64_t> later_counts_;  ///< By sequence.
  std::map<Path, File> files_;
  std::map<Path, Path> aliases_;
  std::map<Path, std::pair<std::uint64_t, std::vector<OpenFile>>>
      watched_;  ///< With their lengths.
  std::set<Path> open_at_restore_;
  std::set<Path> swapped_;  ///< Open as an undo put another file there.
  std::set<Path> changed_;  ///< By the restore, and no stream has learnt of it.
  Path witness_;            ///< A file in use, whose note would show that this rank is replaced.
  std::map<Path, Fd> presences_;  ///< By folder.
  std::size_t most_presences_ = 0;
  OutputWriters writers_;
  std::set<Path> waived_;

  static Path path_of_folder();
  static std::uint64_t identify_folder();
};

/// Syncs a file that the program has closed, and throws if that may have lost some of it.
void sync_closed(const std::filesystem::path& path);

}  // namespace landfall
