# In a job of two nodes, a replaced launcher still said that the finished job had failed

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Node 0 was cut off, and the spare finished the job. Launcher 0 printed "job failed: ... no spare is left". 0.4.0 has it too.

**Cause.** [The vanished launchers were counted](returned-launcher-says-finished-job-failed.md) only if a piece was lost. With two nodes each
launcher holds all pieces, and before the first checkpoint there are none.

**Fix.** They are also counted when the wait for them times out.

**Cost.** The same words appear if that many were really lost.

**Test.** `restart.runs.Endings`, `test_nor_does_one_that_holds_the_whole_checkpoint`.
