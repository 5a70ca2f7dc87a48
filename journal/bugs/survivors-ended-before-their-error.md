# The launcher ended survivors before they had their error

**Found by** an independent tester (a model), part: the record of requests.

**How it showed**. With `--silence 12s --grace 3s`, a rank crashed while another node was paused. A survivor
got SIGTERM while it still waited for the verdict.

**Cause**. The launcher allowed the silence limit plus the grace, but a verdict may take 5/3 of the limit.

**Fix**. It allows 5/3 of the limit plus the grace.

**Cost**. A survivor that never exits is ended 2 s later by default.

**Test**. `launch.one_machine.Failures` (`test_survivors_outlast_the_slowest_verdict`).
