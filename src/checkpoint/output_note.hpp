#pragma once

#include <chrono>
#include <cstdint>
#include <set>

#include "checkpoint/output_fate.hpp"
#include "checkpoint/output_folder.hpp"

// Who has written a file last. A checkpoint cannot know that, so each file has a note in
// `.landfall` beside it. All calls throw Error.

namespace landfall {

struct OutputOwner {
  std::uint64_t lineage = 0;  ///< Of its name and first launch, and handed on by its checkpoints.
  std::uint64_t home = 0;     ///< Of its checkpoints' folder and name, or 0.
  std::uint64_t run = 0;      ///< Its launch: the launchers' number, or else the same as `job`.
  std::uint64_t attempt = 0;
  std::uint64_t job = 0;
  std::uint64_t rank = 0;
  std::uint64_t lacks_claim = 0;  ///< So later launches may not learn of it from their folder.
};

/// As it is stored.
struct OutputNote {
  OutputOwner owner;
  std::uint64_t machine = 0;  ///< Where `process` is its number.
  std::int64_t process = 0;
  std::int64_t joined = 0;  ///< By the file system's clock, in nanoseconds.
  std::uint64_t path = 0;   ///< Its hash.
  std::uint64_t start = 0;  ///< The length at which the run found the file.
  std::uint64_t has_left = 0;
};

/// A rank, and the launches whose work it may undo.
struct OutputKin {
  OutputOwner self;
  std::string name;
  std::set<std::uint64_t> runs;  ///< Its own, and those that have claimed its folder.
  /// The homes that its checkpoints were copied from, and whose runs may go on by themselves.
  std::set<std::uint64_t> parents;
  std::chrono::steady_clock::time_point joined = std::chrono::steady_clock::now();
};

/// What stands beside a file.
struct LastWriter {
  Kinship kinship = Kinship::unknown;
  OutputNote note;
  bool is_distrusted = false;  ///< There is one, which another user may have written.

  bool is_named() const { return kinship != Kinship::unknown && kinship != Kinship::nobody; }
  /// Only this machine can show that it is dead.
  bool may_still_write() const;
};

/// How far the time of a local file may lag behind the clock.
inline constexpr std::chrono::milliseconds kFileTick{10};
/// Returns once a file's time would tell a write from those before the program's start.
void await_file_tick();

/// By the clock of a file system, which may be a server's, or count whole seconds.
struct FileTimes {
  std::int64_t loaded = 0;  ///< When the program began.
  std::int64_t joined = 0;
  std::int64_t now = 0;
  std::int64_t tick = 0;
};

FileTimes read_own_clock(const OutputKin& kin);

std::filesystem::path note_of(const std::filesystem::path& path);
LastWriter find_last_writer(const std::filesystem::path& path, const OutputKin& kin);
/// Whether it is a launch of the folder that ours is a copy of, and the file is still its own.
bool is_parents(const std::filesystem::path& path, const LastWriter& last, const OutputKin& kin);
/// Whether it is another job, and still runs.
bool is_running(const std::filesystem::path& path, const LastWriter& last, const OutputKin& kin);
/// Throws if this rank has been replaced, or with Code::mismatch if another has the file.
FileTimes require_heir(const std::filesystem::path& path, const LastWriter& last,
                       const OutputKin& kin);
/// The same, for a file that this rank has stamped.
void require_owner(const std::filesystem::path& path, const OutputKin& kin);
void stamp(const std::filesystem::path& path, const OutputOwner& owner, std::int64_t joined,
           std::uint64_t start, bool has_left = false);
/// For a job that keeps no notes. Another run must not take its bytes for its own.
void stamp_as_stranger(const std::filesystem::path& path);
/// Leaves a note that names nobody, or none if the file is gone.
void erase_note(const std::filesystem::path& path);
/// While this is open, other jobs see that `owner`'s still writes beside `path`.
Fd show_presence(const std::filesystem::path& path, const OutputOwner& owner);

}  // namespace landfall
