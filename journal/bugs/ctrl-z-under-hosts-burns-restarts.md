# Ctrl-Z under `--hosts` used up the restarts of a job with `--step-timeout`

**Found by** an independent tester (a model).

**How it showed.** The command was suspended, and the healthy job was killed again and again.

**Cause.** A checkpoint now [waits for the command](hosts-checkpoints-over-lost-output.md), which looked like a hang. So did output that had backed up.

**Fix.** The launcher asks for receipts too. Time in which one is outstanding does not count.

**Cost.** None.

**Test.** `restart.deputies.Receipts`.
