# A folder ended a job of over 512 ranks on a machine

**Found by** an independent tester (a model), part: limits.

**How it showed.** For a user other than root, the first restore failed with "Too many references: cannot splice". With somewhat fewer ranks, the launcher could not pass pieces to a restart.

**Cause.** The writer and its backup greet each rank with a descriptor, which lay unread until the first checkpoint. Linux counts those for each user, against `ulimit -n`.

**Fix.** A rank reads both greetings as it connects.

**Cost.** The first checkpoint or restore waits for them, for up to `--silence` each if a writer is paused.

**Test.** `restart.disk_limits.Descriptors`.
