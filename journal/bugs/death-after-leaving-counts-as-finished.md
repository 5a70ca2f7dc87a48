# A rank that was killed after leaving left its run "finished"

**Found by** an independent tester (a model).

**How it showed.** The results were missing, and the same line was refused.

**Cause.** The folder was marked within `leave`, and somebody had to live to take the mark back. Under `mpirun` or `srun`, or on a lost machine, nobody does.

**First fix.** `landfall run` took the mark back for a rank that it saw die. That left those two cases.

**Fix.** Before the mark, node 0's writer makes an empty file for each rank. The mark counts only once all are gone. A rank removes its own as the last act of `exit(0)`,
and a launcher that succeeds removes all. A removal needs no room, so a run still finishes on a disk that has filled up meanwhile.

**Not chosen.** A process that watches the rank. Only a parent learns how a process ended, so it too could not tell `_exit(0)` from SIGKILL.

**Cost.** Under `mpirun` or `srun`, a program that ends with `_exit(0)` or `exec` now counts as unfinished. One of the two cases has to be misjudged, and this way
the same line only repeats the last steps. `until_done.sbatch` knows the exit status, and passes it on with `--after-success`.
Each rank removes a file and syncs its folder, and waits up to `--grace` for a disk that stalls.

**Test.** `restart.exits.Deaths`, `restart.exits.ShortCuts`, and `restart.ends.Faults` for a lost machine.
