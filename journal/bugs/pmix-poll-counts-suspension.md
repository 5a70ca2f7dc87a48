# Once Open MPI 4's server had stalled, a suspension counted against the start-up timeout

**Found by** the project itself, in looking for [the preload's mistake](preload-counts-suspension.md) elsewhere.

**How it showed.** A job that was suspended in a later join, with one rank a little late, failed with "rank 1 did not join".

**Cause.** Ranks then poll for each other's keys, and that wait had a deadline by the clock.

**Fix.** Every wait for keys counts only the time for which the rank runs.

**Cost.** None.

**Test.** `launch.other_launchers.OpenMpi`, `test_jobs_in_turn_go_on_after_the_server_has_counted_all_ranks_out`.
