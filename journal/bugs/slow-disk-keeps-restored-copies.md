# After a restart, a slow disk kept two more copies in memory

**Found by** an independent tester (a model), part: limits.

**How it showed.** Under a memory cap, one kill led to five restarts. Each attempt ran out of memory at its second checkpoint.

**Cause.** A restore from memory is written again. Until that was done, the writer held the earlier attempt's files, with both copies.

**Fix.** The attempt's first checkpoint replaces the restored one as the writers' target. The thread that listens closes those files, even while the other is within a sync.

**Cost.** A disk that is slower than one interval begins its first write of the attempt twice.

**Test.** `restart.disk_limits.Memory`.
