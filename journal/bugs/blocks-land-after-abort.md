# Blocks landed after `abort` had returned

**Found by** an independent tester (a model).

**How it showed.** A started step had short rows and a slow page. `Job::abort` returned, and then 24 to 246 kB landed on what the program had stored since.

**Cause.** Each way out of a failed job decided by itself what to wait for. Only a thrown error waited for the rank's copy thread, and only a call that held the rank's lock had waited for the progress thread.

**Fix.** Every call learns of the end from `Session::is_over`. That waits for the pass and the copy that are under way, and shuts the gate. Later ones see the halt.
So it also holds for `lf_abort`, a hook that throws, and a plan that is destroyed.

**Cost.** `abort` waits for a slow page of its own rank. Each pass takes one more lock, which nobody else wants before the job's end.

**Test.** `CopyPaths.HaveStoppedWhenAbortReturns`, which `system.CopyPaths.*` runs on each path.
