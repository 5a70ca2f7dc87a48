# A killed run's trace refused a new run in another container

**Found by** the script of [an older bug](spare-without-shared-folder-stops-disk-in-silence.md).

**How it showed.** A job was killed with its container, and its folder was removed. The same line in a new container failed, since its checkpoint counted as lost.

**Cause.** The containers shared `/var/tmp`, where [launchers leave a trace](new-launchers-begin-afresh.md) for the time after a reboot.

**Fix.** Each note names its boot and its `/dev/shm`. One of this boot and another `/dev/shm` does not count, [unless it is the trace of a job without a folder](restarted-container-drops-trace.md). Before Linux 5.13 a tmpfs has no id, so there it still does.

Another script removes only the vote from `/dev/shm`, to stand for a machine that has lost it. The copy brought it back, so the script no longer reached its own bug. A vote that is removed alone now stays removed, as in 0.5.0.

**Cost.** None.

**Test.** `restart.traces.AllKilled`. The script failed without the fix, but this test was not run without it. The removed vote has `test_a_vote_that_is_removed_alone_stays_removed`.
