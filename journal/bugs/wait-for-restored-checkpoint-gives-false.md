# `wait_for_disk` is false for a checkpoint that came from the disk

**Found by** an independent tester (a model), by reading.

**How it showed.** That happened if a sync took over 3 s just after a restore that had passed over a damaged checkpoint. `step_on_disk` gave the damaged step meanwhile. A first test without the damage passed on the old code.

**Cause.** The restore stopped waiting for that sync after `--silence`, and `wait_for_disk` did not wait at all.

**Fix.** It waits as for any other checkpoint.

**Cost.** None.

**Test.** `restart.disk_writers.Waits`.
