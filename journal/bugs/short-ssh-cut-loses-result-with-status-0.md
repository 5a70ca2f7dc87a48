# A cut of ssh for 2 s lost the job's result, with status 0

**Found by** an independent tester (a model).

**How it showed.** The job ended just after the cut. The command gave that host up once another launcher had succeeded, dropped its last output, and exited with 0.

**Cause.** Launchers agreed on success while output was still on its way to the command.

**Fix.** A launcher counts its ranks as successful only with [a receipt](hosts-checkpoints-over-lost-output.md) for their output. If none can come, the job fails and says so.

**Cost.** A round trip to the command at the end of a job.

**Test.** `restart.deputies.Receipts`.
