#pragma once

#include <cstdint>

#include "checkpoint/disk/folder.hpp"

// A job only records that it has ended, since its program may have yet to write the results. The
// outermost caller marks it as finished, once those are synced. A line is a hash of the command of
// `landfall run`. All but the first two of these throw DiskError.

namespace landfall::disk {

/// Before a run, so that sync_results() learns even of a loss that another process is told first.
void watch_results();
/// Writes out all that this machine has cached, since results may lie anywhere. Throws Error if the
/// file system of the working folder or of `root`, which may be empty, has lost a write.
/// `root` may be silent for `patience`.
void sync_results(const Path& root, Duration patience);

/// Whether the folder's end is that of the Job with this id, and not of one that has superseded it.
bool has_ended_as(const Folder& folder, std::uint64_t id);

/// Does nothing unless the job has ended. It needs no room.
void mark_finished(const Folder& folder);

/// Records that the job's results belong to this line, and are synced. Does nothing if there is
/// no room for an empty file.
void note_line(const Folder& folder, std::uint64_t line);
bool has_line(const Folder& folder, std::uint64_t line);
bool has_any_line(const Folder& folder);

}  // namespace landfall::disk
