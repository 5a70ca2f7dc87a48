# A second try of `Job()` under mpirun or srun fails with false causes

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** After a start-up had timed out, further tries failed though all ranks were there, and blamed the order of MPI's
start, or once another version. 0.4.0 has it too.

**Cause.** By reading: the fence that timed out stays open, so fences and values of different tries pair up.

**Open.** No fix was tried, for lack of time. To refuse, [as under mpiexec](retried-join-under-mpiexec-reads-other-round.md), would also
end the tries that succeed today.

**Test.** `known.retried-join-under-mpirun-fails-with-false-causes`.
