# A cut-off program that has left its job can write beside its successor

**Found by** the author of that fix (a model).

**How it shows.** A machine is cut off while its rank writes the results of a first job. The others fail to form a second, and restart on a spare. The old rank writes on.

**Why it stays.** Take a second run that has only the first job, and the same cut. Its other launchers never restart, so the cut-off rank's memory holds the only copy of the results.
Unless it is told whether another job follows, the cut-off launcher sees the same in both runs, for as long as the cut lasts. So it cannot kill its rank.
To forbid the restart would leave every machine that is lost between two jobs unreplaced, since the others cannot tell a cut-off machine from a dead one.

That does not show that no fix is possible. The launcher could pause the rank, and kill or resume it once it hears the others, as it does with a folder.
On a lasting cut, the only results would then wait without end. That has not been built.

A filter, as in `./model | sort`, is spared for the same reason. The first version killed it once its program had exited, as a tester (a model) found by reading.

**Closed.** Since files are [registered](../output-at-checkpoints.md#fencing), it cannot write to one that it has open. A file that it opens anew cannot be protected. It is [a rule of the manual](../../docs/output.md#a-machine-that-was-replaced).

**Test.** `restart.leavers.LongCuts` and `restart.registered.Replacements`.
