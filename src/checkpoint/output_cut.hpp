#pragma once

#include <chrono>
#include <optional>

#include "checkpoint/output_note.hpp"

// What a restore does on disk to a registered file. All calls throw Error.

namespace landfall {

/// What a checkpoint keeps of a file.
struct OutputMark {
  std::uint64_t length = 0;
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
/// Returns once a file's time would tell a write from those before the program's start.
void await_file_tick();

struct Takeover {
  const OutputOwner& owner;
  std::chrono::steady_clock::time_point joined;
  Surplus surplus = Surplus::kept;
  std::optional<OutputMark> saved{};
  bool must_be_unwritten = false;  ///< By this program.
  bool is_in_copy = false;         ///< Its note may have been left out.
};

/// Makes the file the owner's. With Surplus::cut, it is cut back to the saved
/// length, or else to that at which an earlier attempt found it. Then it has a new inode, unless
/// its last writer is known to be dead. Gives the length if an earlier attempt has had the file.
std::optional<std::uint64_t> take_over_output(const std::filesystem::path& path,
                                              const Takeover& takeover);
/// Whether `path` has all that it had at `mark`. Its bytes are not compared if it is `known`.
bool is_intact(const std::filesystem::path& path, FileIdentity known, const OutputMark& mark);
/// A free name for the last `bytes` of `path`, with the message for it.
std::filesystem::path name_aside(const std::filesystem::path& path, std::uint64_t bytes);

// These throw Error(Code::mismatch).
[[noreturn]] void refuse_damaged(const std::filesystem::path& path, std::uint64_t saved);
[[noreturn]] void refuse_moved(const std::filesystem::path& path);
[[noreturn]] void refuse_written(const std::filesystem::path& path);

FileIdentity identity_of(const std::filesystem::path& path);
/// 0 if it is missing.
std::uint64_t length_of(const std::filesystem::path& path);
/// A hash of the last bytes before `length`, or 0.
std::uint64_t tail_of(const std::filesystem::path& path, std::uint64_t length);

}  // namespace landfall
