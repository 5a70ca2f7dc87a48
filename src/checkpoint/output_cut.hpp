#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

// What is done on disk to a registered file. All calls throw Error. A checkpoint cannot know of a
// file that is first opened after it, nor of who wrote last, so each has a note in `.landfall`
// beside it. journal/output-at-checkpoints.md has the reasons.

namespace landfall {

/// Who writes a file.
struct OutputOwner {
  std::uint64_t lineage = 0;  ///< Drawn as a run begins afresh, and handed on by its checkpoints.
  std::uint64_t home = 0;     ///< Of its checkpoints' folder and name, or 0.
  std::uint64_t run = 0;      ///< The launchers', or else the same as `job`.
  std::uint64_t attempt = 0;
  std::uint64_t job = 0;
  std::uint64_t rank = 0;
};

/// What a new owner does with the bytes that an earlier attempt has written since its checkpoint.
enum class Surplus {
  cut,
  kept,
  unknown,  ///< There was no restore, so this attempt may have written them.
};

/// Makes the file `owner`'s. With Surplus::cut, it is cut back to `saved`, or else to the length at
/// which an earlier attempt found it. Then it has a new inode, unless its last writer is known to
/// be dead. Gives the length if an earlier attempt has had the file.
std::optional<std::uint64_t> take_over_output(const std::filesystem::path& path,
                                              const OutputOwner& owner,
                                              std::optional<std::uint64_t> saved, Surplus surplus);
/// Throws Error(Code::mismatch) if another rank or job has taken it over since.
void require_owner(const std::filesystem::path& path, const OutputOwner& owner);
/// Throws Error(Code::mismatch) if the file is shorter.
void require_length(const std::filesystem::path& path, std::uint64_t saved);
/// 0 if it is missing.
std::uint64_t length_of(const std::filesystem::path& path);
/// A file or a folder.
void sync_path(const std::filesystem::path& path);

}  // namespace landfall
