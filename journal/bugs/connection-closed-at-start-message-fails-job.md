# A connection that closed while node 0's `start` was on its way failed the job

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** A proxy closed one connection, and served the next call at once. Launcher 1 was told that the job
"is already running".

**Cause.** A guest that has not had the start joins again, and node 0 took it for a newcomer.

**Fix.** Node 0 [knows it by its ticket](reset-while-waiting-for-late-node-fails-job.md), and sends the start again.

**Cost.** That of [the ticket](reset-while-waiting-for-late-node-fails-job.md).

**Test.** `network.LateNode`, `test_starts_the_job_as_the_start_draws_a_reset`.
