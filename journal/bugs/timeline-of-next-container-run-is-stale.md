# Under MPICH in a container, a new run left the old run's timeline in place

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** The second run wrote `t.job2.json`, and `summary t.json` still described the first.

**Cause.** [An earlier fix](job-of-more-ranks-erases-timeline.md) knew a run by the number of its launcher's process.
In a new PID namespace that is the same each time, and from within a rank's own it is 0.

**Fix.** The time at which that process started counts too. If it cannot be seen, the socket to it stands in.

**Cost.** Where each rank has a namespace of its own, jobs
[erased each other's files](timelines-side-by-side-lost-in-rank-containers.md) again.

**Test.** `launch.other_launchers.Mpich` (`test_the_next_run_in_a_container_replaces_the_timeline`).
