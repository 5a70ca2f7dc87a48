# A job of only some ranks counted as a watch on all of MPI's world

**Found by** an independent tester (a model), in five forms. Each has a model that joins on its own communicator, beside an output server.

| How it showed | Harm |
|---|---|
| The whole model was cut off. It ran on beside the next attempt, and overwrote the finished run's result. | Wrong result, status 0 |
| The server was killed. The model confirmed checkpoints for 5 s more, and what it sent meanwhile was lost. | Lost records, status 0 |
| The server's machine was lost. Nobody noticed, beside an idle spare. | Hang |
| A server with a job of its own was stopped. Its engine took that for a suspension. | Hang |
| A server without one was stopped. The attempt ended after a minute. | Late error |

**Cause.** A launcher left any rank that was in a job to that job's engines. But they watch only the job's own ranks.

**Fix.** Only a job of all ranks counts. The launcher watches other ranks as it does a plain MPI program's, and ends them 250 ms after a failure.

**Cost.** Such a job now ends if the launchers' own network is out for over 4 s. After a fault within the job, a rank may get SIGTERM before its error.

**Left.** What a model sends in those 250 ms, before a checkpoint, is lost unless it awaits the server's answer. The manual asks that no message is on its way at a checkpoint.

**Test.** `restart.servers.*`.
