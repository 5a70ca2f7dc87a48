# An exception that takes over 30 s to reach the `Job` shows as `mismatch` first

**Open.** It is what [the fix for shorter ones](slow-unwinding-shows-as-mismatch.md) leaves.

**Found by** the author of that fix (a model).

**How it shows.** An object that takes 40 s to destroy lies between a plan and the `Job`. The other rank gets
`mismatch`, which says that the job goes on, and `rank_aborted` only in a later call.

**Cause.** A destroyed plan's farewell waits for the abort for at most ten silence limits.

**Why it stays.** A destructor may itself wait for the other ranks, outside the library. It then sleeps or spins just
as slow work does, and without a limit that program would hang. To abort the job at the limit would end a program
that is about to catch the exception.

**Test.** `known.very-slow-unwinding-shows-as-mismatch`, which is expected to fail.
