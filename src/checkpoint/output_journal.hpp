#pragma once

#include <deque>
#include <functional>

#include "checkpoint/output_cut.hpp"

namespace landfall {

/// The files that one rank has begun and renamed, each synced before it is done, so that a restore
/// can undo exactly those. What is removed or replaced is only renamed too, into `.landfall`.
/// All calls throw Error.
class OutputJournal {
 public:
  using Path = std::filesystem::path;

  /// What a checkpoint keeps of it.
  struct Place {
    Path folder;
    std::string name;
    std::uint64_t count = 0;
    bool has_moves = false;       ///< A restore cannot do without it then.
    bool has_lost_notes = false;  ///< So a file without one may be this run's.
  };
  /// For begin(), of a file that is only ever removed.
  static constexpr std::uint64_t kUncut = UINT64_MAX;
  /// Undoes begin().
  using Unbegin = std::function<void(const Path&, std::uint64_t length, bool is_made)>;

  /// A new one, which goes on from `place`. Unless it `may_store`, it only counts renames.
  OutputJournal(const OutputKin& kin, Place place, bool may_store);

  /// Takes over the one that kin has left, if there is any. Then undo() must follow.
  void resume(bool has_checkpoint, bool is_same_home);
  /// Those of the ranks that a larger job had.
  std::vector<OutputJournal> adopt_orphans(std::uint64_t ranks) const;
  bool has_moves_since(std::uint64_t count) const;
  /// The least count down to which only files were begun, and no less than `count`.
  std::uint64_t after_last_move(std::uint64_t count) const;
  /// Throws if undoing that far would touch another run's file.
  void require_own_files(std::uint64_t count) const;
  /// Unless it `is_strict`, the user may have taken files away.
  void undo(std::uint64_t count, bool is_strict, const Unbegin& unbegin);

  const Place& place() const { return place_; }
  /// Whether it could be on disk, and is not.
  bool is_missing() const;
  void note_lost_notes();
  /// Throws if this rank has been replaced.
  void require_current() const;
  void begin(const Path& path, std::uint64_t length, bool is_made);
  /// Nothing stands at `to`. Without one, it says that nothing stands at `from`.
  void move(const Path& from, const Path& to);
  /// It waits in the notes beside `near`. A path that is missing is not listed.
  void remove(const Path& path, const Path& near);
  /// No restore will go back before `count`, so what was removed by then is deleted.
  void release(std::uint64_t count);

 private:
  /// Paths are relative if they are below the folder, so that a copy of the run undoes its own.
  struct Entry {
    Path from;
    Path to;
    std::optional<std::uint64_t> length{};  ///< Of a file that was begun at `from`.
    bool is_made = false;
  };

  Path file() const { return notes_beside(place_.folder / "") / ".moves" / place_.name; }
  std::uint64_t first() const { return place_.count - entries_.size(); }
  /// The names that launches of the kin may have given one, less the rank.
  std::vector<std::string> list_keys() const;
  /// Whether `name` is there, and this run's. It is then this one.
  bool adopt(const std::string& name);
  void read();
  void store();
  void rewrite() const;
  void push(Entry entry);
  void pop();
  std::string encode() const;
  static std::string encode(const Entry& entry);

  const OutputKin* kin_;
  Place place_;
  bool may_store_;
  std::shared_ptr<Fd> presence_;   ///< Once it is on disk, and this rank's.
  std::uint64_t moved_until_ = 0;  ///< No restore can go back before this count.
  std::deque<Entry> entries_;
};

}  // namespace landfall
