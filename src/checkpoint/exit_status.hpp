#pragma once

#include "checkpoint/disk/finished_mark.hpp"

namespace landfall {

/// Tells `landfall run` if this process reaches the end of exit(0).
void watch_exit_status();

/// A program may leave its Job in good order and then fail. Its run has then not finished. So the
/// last thing that it does in exit() is to confirm the mark or to revoke it.
void watch_exit_status(std::uint64_t id, const disk::FinishedMark& mark, Duration patience);

/// The program forms a Job. If it fails from now on, its next run may skip the earlier ones.
void note_next_job();

bool has_watched_marks();

/// The program goes on to another run, so a failure from now on is not that of the earlier ones.
/// The arguments are as in disk::confirm.
void keep_watched_marks(Duration patience, const std::function<void()>& check);

/// For a failure of the Job itself, after its folder was marked.
void revoke_watched_marks() noexcept;

}  // namespace landfall
