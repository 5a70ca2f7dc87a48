# Output that nobody read cost a restart

**Found by** an independent tester (a model), part: operator.

**How it showed.** A rank was killed while the reader of launcher 0's output was behind. The others called
that launcher silent, and the restart was lost.

**Cause.** The thread that sends heartbeats blocked on the line about the restart.

**Fix.** Another thread writes that line, and the ranks of all nodes start once it has.

**Cost.** None.

**Test.** `restart.runs.Troubles`, `test_output_that_nobody_reads_only_delays_the_restart`.
