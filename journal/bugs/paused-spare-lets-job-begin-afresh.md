# Returned launchers began afresh while the spare was paused

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Both nodes were lost in turn and started again, while the spare that held the checkpoint
paused for 6 s. They began from step 0, and exited with 0.

**Cause.** A first attempt waited only 3 s for the spares.

**Fix.** It waits for every spare, and fails after `--startup-timeout` with the names of the missing. To new
launchers a spare that is late looks the same as one that is paused with the job, so no shorter wait is safe.
A mark on disk would not reach launchers that return on other machines, and was not built.

**Cost.** A job no longer starts without its spares.

**Test.** `restart.runs.Beginnings`. The test of a late spare in `restart.checkpoints.Meeting` now has one that
leaves and returns. The simulator did not catch this bug, planted again, in 50,000 schedules. It now has a fault
in which all nodes reboot beside a paused spare, and does: `restart.planted.paused_spares_are_not_awaited`.
