#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>

#include "base/fd.hpp"

// The folder of records beside registered files. What they say makes a job cut and rename its
// user's files, so nothing counts that another user can have written. All calls throw Error.

namespace landfall {

/// `.landfall` beside `path`, or `.landfall-UID` if that is another user's. It may be missing.
std::filesystem::path notes_beside(const std::filesystem::path& path);
/// Makes that folder, and gives it.
std::filesystem::path make_notes(const std::filesystem::path& path);
bool is_notes_name(const std::filesystem::path& name);
/// Paths are saved without links. Throws if another user has put one on `path` since.
void require_own_links(const std::filesystem::path& path);
/// Makes a folder that only its user may write to.
void make_own_folder(const std::filesystem::path& folder);
/// Opens a file in such a folder, and follows no link. Nothing if it is missing, or if another user
/// may have written it. With O_CREAT such a one is replaced.
Fd open_record(const std::filesystem::path& path, int flags);
std::optional<std::string> read_record(const std::filesystem::path& path);
/// From the file's position on. It ends with them, and is synced.
void write_synced(const Fd& file, std::string_view bytes, const std::filesystem::path& path);

/// A file or a folder.
void sync_path(const std::filesystem::path& path);
/// Syncs the folders of both.
void move_file(const std::filesystem::path& from, const std::filesystem::path& to);
Fd open_as(const std::filesystem::path& path, int flags);
/// Zeroes if it is missing.
struct statx look_up(const std::filesystem::path& path);
inline std::int64_t nanoseconds_of(statx_timestamp time) {
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}
/// Whether `path` is `folder`, or below it.
bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder);

}  // namespace landfall
