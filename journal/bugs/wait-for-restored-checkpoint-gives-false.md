# `wait_for_disk` is false for a checkpoint that came from the disk

**Found by** an independent tester (a model), by reading.

**How it showed.** That happened if a sync took over 3 s just after the restore.

**Cause.** The restore stopped waiting for that sync after `--silence`, and `wait_for_disk` did not wait at all.

**Fix.** It waits as for any other checkpoint.

**Cost.** None.

**Test.** `restart.disk_writers.Waits`.
