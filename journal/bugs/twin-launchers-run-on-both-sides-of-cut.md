# If a launcher that is only cut off is started again, both sides of a cut can run the job

**Found by** the project itself, by reading.

**How it showed.** Two nodes and a spare. The spare was cut off, and started again on another machine. Then node 0 landed on the old spare's
side of the cut. Each side restarted from the same checkpoint, and all four launchers exited with 0. Both wrote the job's output.

**Cause.** Any two sets of N out of N + K node ranks overlap, but here the rank that they share has two launchers.

**Why it stayed open.** No rule among the launchers covers every form. If a job of two nodes is cut in half, and the missing launcher is started again on each
side, each side sees exactly what it sees in the documented recovery of a lost machine.

**Considered and not built.** For the form above, which needs K = N - 1, node 0 could ignore a launcher whose successor it has met. But the old
one would hold that rank's connection and keep the successor out, and a job whose successor has really died could no longer use it.

**Fixed** in 0.5.0. Processes vote, not node ranks, and a restart needs a majority of the [votes](../votes.md). Of two nodes that are cut in half,
only the side with the old launcher 1 goes on, unless the operator vouches for the other.

**Cost.** A job that has lost most of its votes needs `--predecessor-is-dead`.

**Test.** `restart.twins`, `restart.simulator.twins` and `restart.model_of_votes`.
