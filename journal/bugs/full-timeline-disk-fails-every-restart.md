# A timeline that had filled its disk failed every restart

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. The running job gave its timeline up and went on. After one killed rank, each restart
failed in `Job()`, and the checkpoint was lost.

**Cause**. A file that could not be begun was always an error.

**Fix**. It is one only for the first job of the first attempt, where it shows a bad path. Later ones say so
and go on without a timeline.

**Cost**. None.

**Test**. `fit.timeline.Records` (`test_nothing_after_a_restart_that_cannot_have_a_file`).
