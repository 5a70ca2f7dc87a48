#pragma once

#include <chrono>
#include <optional>
#include <span>

#include "checkpoint/output_note.hpp"

// What a restore does on disk to a registered file. All calls throw Error.

namespace landfall {

/// What a checkpoint keeps of a file.
struct OutputMark {
  std::uint64_t length = 0;
  std::uint64_t stay = 0;  ///< Its place in the path's note.
  std::uint64_t tail = 0;  ///< As tail_of(), which finds it again in a copy. 0 fits any.
};

/// What a new owner does with the bytes that an earlier attempt has written since its checkpoint.
enum class Surplus {
  cut,
  kept,
  unknown,  ///< This attempt may have written them.
};

/// How far the time of a local file may lag behind the clock.
inline constexpr std::chrono::milliseconds kFileTick{10};

struct Takeover {
  const OutputOwner& owner;
  std::chrono::steady_clock::time_point joined;
  std::filesystem::path folder;  ///< The working folder.
  std::optional<OutputMark> saved;
  Surplus surplus = Surplus::cut;
  bool must_be_unwritten = false;  ///< Since the job was joined.
};

/// Makes the file the owner's, and fills `note`. With Surplus::cut, it is cut back to the saved
/// length, or else to that at which an earlier attempt found it. Then it has a new inode, unless
/// its last writer is known to be dead. Gives the length if an earlier attempt has had the file.
std::optional<std::uint64_t> take_over_output(const std::filesystem::path& path,
                                              const Takeover& takeover, OutputNote& note);
/// Undoes the renames since `mark`: its file returns to `path`, and those that `owner` has begun
/// there since are removed. Says whether another file is at `path` now.
bool put_back(const std::filesystem::path& path, const std::filesystem::path& folder,
              std::span<const Stay> stays, const OutputMark& mark, const OutputOwner& owner);
/// Where `file` is now, near `path` or `folder`. Empty if it is not found.
std::filesystem::path find_file(FileIdentity file, const std::filesystem::path& path,
                                const std::filesystem::path& folder);
/// Whether `path` has all that it had at `mark`.
bool is_intact(const std::filesystem::path& path, std::span<const Stay> stays,
               const OutputMark& mark);

// These throw Error(Code::mismatch).
[[noreturn]] void refuse_damaged(const std::filesystem::path& path, std::uint64_t saved);
[[noreturn]] void refuse_written(const std::filesystem::path& path);

FileIdentity identity_of(const std::filesystem::path& path);
/// 0 if it is missing.
std::uint64_t length_of(const std::filesystem::path& path);
/// A hash of the last bytes before `length`, or 0.
std::uint64_t tail_of(const std::filesystem::path& path, std::uint64_t length);

}  // namespace landfall
