#pragma once

#include "checkpoint/disk/finished_mark.hpp"

namespace landfall {

/// A program may leave its Job in good order and then fail. Its run has then not finished. If it
/// exits with an error, it revokes the mark itself. If it is killed, `landfall run` does.
void watch_exit_status(std::uint64_t id, const disk::FinishedMark& mark, Duration patience);

/// The program goes on to another run, so a failure from now on is not that of the earlier ones.
void keep_watched_marks();

/// For a failure of the Job itself, after its folder was marked.
void revoke_watched_marks() noexcept;

}  // namespace landfall
