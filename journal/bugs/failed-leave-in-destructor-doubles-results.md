# A program went on after its `Job`'s destructor had failed to leave, and the job then restarted

**Found by** an independent tester (a model).

**How it showed.** A rank was killed while the others waited in the destructor. They appended their results, and did so again in the next attempt. The status was 0.

**Cause.** A destructor can only print the error.

**Fix.** If the launcher has a restart left, the destructor ends the process. It does not after a `mismatch`, since a rank that leaves early has its own status to give.

**Not chosen.** To throw, since a class with a virtual destructor could then no longer hold a `Job`. To forbid the restart, since most programs do nothing after their `Job`.

**Cost.** In that attempt, later destructors and exit handlers do not run. If the restart then fails for lack of a machine, the survivors have written no results.

**Test.** `restart.exits.LastVotes`.
