# A debugged or frozen rank on a machine that was cut off held its launcher

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** The other machines failed the job. That machine's launcher waited for as long as the rank was held.

**Cause.** An engine whose ranks are all silent takes a cut for the suspension of the whole job. Its launcher ends that wait, but knew
only ranks in state `T`. A debugger leaves `t`, and a freezer an ordinary sleep.

**Fix.** A rank in a job also counts as stopped while none of its threads has run since the last look.

**Considered and not built.** Counting state `t` would end a healthy rank under `strace`, and miss the freezer.

**Cost.** None. Such a rank gets the grace period, which one in state `T` does not.

**Test.** `network.DebuggedRank`.
