#pragma once

#include <deque>

#include "checkpoint/output_cut.hpp"

namespace landfall {

/// The renames that one rank has made of its output, each synced before it is made, so that a
/// restore can undo exactly those. What is removed or replaced is only renamed too, into
/// `.landfall`. A checkpoint keeps count(). All calls throw Error.
class OutputMoves {
 public:
  using Path = std::filesystem::path;

  /// The list is `name` in the notes of `folder`, and is made by the first move.
  OutputMoves(Path folder, std::string name) : folder_(std::move(folder)), name_(std::move(name)) {}

  const Path& folder() const { return folder_; }
  const std::string& name() const { return name_; }
  std::uint64_t count() const { return first_ + moves_.size(); }
  bool is_on_disk() const;

  /// Before a move. A replaced rank is refused here, as it is at a registered file.
  void take_over(const Takeover& takeover);
  /// Goes back to a checkpoint's count, or to the run's start.
  void undo(const Takeover& takeover, std::optional<std::uint64_t> saved);
  /// Nothing stands at `to`.
  void move(const Path& from, const Path& to);
  /// An undo brings back what stands at `path` now, even if that is nothing. It waits in the notes
  /// beside `near`.
  void remove(const Path& path, const Path& near);
  /// No restore will go back before `count`, so what was removed by then is deleted.
  void release(std::uint64_t count);

 private:
  /// Relative to `folder_` if they are below it, so that a copy of the run undoes its own files.
  struct Move {
    Path from;
    Path to;  ///< Empty if nothing stood at `from`.
  };

  Path list() const { return notes_beside(folder_ / name_) / ".moves" / name_; }
  void write() const;

  Path folder_;
  std::string name_;
  std::optional<OutputOwner> owner_;
  std::uint64_t first_ = 0;  ///< How many were released.
  std::deque<Move> moves_;
};

/// Whether `path` is `folder`, or below it.
bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder);
/// `path` if it is a file, or else all files below it, but for notes.
std::vector<std::filesystem::path> files_at(const std::filesystem::path& path);

}  // namespace landfall
