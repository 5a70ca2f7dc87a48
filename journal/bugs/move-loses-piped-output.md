# A move lost the output that a rank's filter held

**Found by** an independent tester (a model).

**How it showed.** Each rank ran `./a | grep -v debug >> out`. After a move from a slow machine, a sound machine's rank had 275 of its 625 steps in its output.

**Cause.** Ranks stop themselves for a move, and the whole family of a stopped rank got SIGKILL.

**Fix, cost and test.** As for [a restart](restart-kills-filter-with-checkpointed-output.md). `restart.helpers.Filters` stops its rank as a move does.
