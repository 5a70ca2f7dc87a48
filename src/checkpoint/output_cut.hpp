#pragma once

#include <vector>

#include "checkpoint/output_note.hpp"

// How a file is known again, cut back, or refused. All calls throw Error.

namespace landfall {

/// What a checkpoint keeps of a file. A hash of 0 fits any bytes.
struct OutputMark {
  std::uint64_t length = 0;
  std::uint64_t tail = 0;
  std::uint64_t head = 0;
};

/// Tells a file from others while an attempt lasts. Zeroes stand for none.
struct FileIdentity {
  std::uint64_t inode = 0;
  std::int64_t birth = 0;  ///< 0 where the file system keeps none.
  bool operator==(const FileIdentity&) const = default;
};

FileIdentity identity_of(const std::filesystem::path& path);
/// 0 if it is missing.
std::uint64_t length_of(const std::filesystem::path& path);
OutputMark mark_of(const std::filesystem::path& path, std::uint64_t length);
bool has_other_bytes(const std::filesystem::path& path, const OutputMark& mark);
bool is_mount_point(const std::filesystem::path& path);

/// The lost attempt may have made it read-only, as a finished file.
void allow_writing(const std::filesystem::path& path);
/// Bytes that `last` may not drop are set aside. If it may still write, the file gets a new inode.
void cut_back(const std::filesystem::path& path, std::uint64_t length, const LastWriter& last);
/// Frees a name. Of a folder, it sets aside all or nothing. What `is_own` is dropped.
void vacate(const std::filesystem::path& path, const OutputKin& kin, bool is_own = false);
/// `path` if it is a file, or else all files below it, but for notes.
std::vector<std::filesystem::path> files_at(const std::filesystem::path& path);

// These throw Error(Code::mismatch). A long path may push what follows it out of an abort's reason.
[[noreturn]] void refuse(const std::filesystem::path& path, FileFate fate, std::uint64_t saved);
[[noreturn]] void refuse_moved(const std::filesystem::path& path);
[[noreturn]] void refuse_rewritten(const std::filesystem::path& path);
[[noreturn]] void refuse_written(const std::filesystem::path& path);
/// Throws it for an HDF5 file.
void require_sturdy(const std::filesystem::path& path);

}  // namespace landfall
