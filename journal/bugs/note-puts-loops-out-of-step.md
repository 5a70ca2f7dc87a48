# The note put loops that were in step out of step

**Found by** an independent tester (a model), part: fixes to the launcher.

**How it showed.** Two machines looped with `--seed $((run + node))`, and one launcher was killed. Every later job had ranks of two
runs, and status 0. No release had this.

**Cause.** Any value that one machine had dropped and another had was taken for the same run. Node 0 was failed as behind, and its
next run then met the launcher that had waited.

**Fix.** To fail one side moves its loop, so it now takes two signs that agree: fewer runs begun since the last job, and the values that the
other had at that count. A job that has started resets the count on every machine. Any weaker sign fails all launchers, once all have met.

**Considered and not built.** Counts alone would refuse a line that was mistyped once. Failing all launchers always would cost a loop with
a late machine all its later runs.

**Cost.** A loop whose sessions had different failed starts before it, and that then gets out of step, fails all later runs. See also
[loops-that-count-alike-fail](loops-that-count-alike-fail.md).

**Test.** `restart.runs.Sweeps`, `launch.Trail.*`.
