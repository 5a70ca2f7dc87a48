#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "checkpoint/output_folder.hpp"

// A checkpoint cannot know what happens to a registered path after it, so each has a note in
// `.landfall` beside it. All calls throw Error. journal/output-at-checkpoints.md has the reasons.

namespace landfall {

/// Who writes a file.
struct OutputOwner {
  std::uint64_t lineage = 0;  ///< Drawn as a run begins afresh, and handed on by its checkpoints.
  std::uint64_t home = 0;     ///< Of its checkpoints' folder and name, or 0.
  std::uint64_t run = 0;      ///< The launchers', or else the same as `job`.
  std::uint64_t attempt = 0;
  std::uint64_t job = 0;
  std::uint64_t rank = 0;
  /// Its checkpoint has no lengths, so the release that made it may have written beyond any note.
  std::uint32_t is_upgraded = 0;
  std::uint32_t has_lost_notes = 0;
};

/// Tells a file from others, under any name and on any machine. Zeroes stand for none.
struct FileIdentity {
  std::uint64_t inode = 0;
  std::uint64_t birth = 0;  ///< 0 where the file system keeps none.
  bool operator==(const FileIdentity&) const = default;
};

/// One lineage's use of a file.
struct Stay {
  std::uint64_t lineage = 0;
  std::uint64_t home = 0;
  std::uint64_t start = 0;  ///< The length that it had at first.
};

struct OutputNote {
  struct Writer {
    OutputOwner owner;
    std::uint64_t machine = 0;  ///< Where `process` is its number.
    std::int64_t process = 0;
    std::int64_t joined = 0;  ///< By the file system's clock, in nanoseconds.
    std::uint64_t path = 0;   ///< Its hash.
    /// The last runs whose work a later one has gone on with. They may only have been suspended.
    std::array<std::uint64_t, 32> ousted{};
    FileIdentity file{};
    std::uint64_t has_left = 0;
  };
  Writer last;
  std::vector<Stay> stays;  ///< The oldest first. There are none if the note is missing.
};

std::filesystem::path note_of(const std::filesystem::path& path);
OutputNote read_note(const std::filesystem::path& path);
void write_note(const std::filesystem::path& path, const OutputNote& note);
/// Throws unless `owner` may go on with the file: Code::mismatch if another rank or job has it.
void require_owner(const std::filesystem::path& path, const OutputOwner& owner);
/// As that, but for one that wants the file. Its time of joining is at most `joined`.
void require_heir(const std::filesystem::path& path, const OutputNote::Writer& last,
                  const OutputOwner& owner, std::int64_t joined, std::int64_t now);

/// While this is open, other jobs see that `owner`'s still writes beside `path`.
Fd show_presence(const std::filesystem::path& path, const OutputOwner& owner);

}  // namespace landfall
