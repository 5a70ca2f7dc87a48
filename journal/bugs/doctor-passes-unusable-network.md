# `doctor` passed an MTU that no job can use, and gave no report without loopback

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. An MTU under 1280 gave `warn` and status 0. With `lo` down it gave status 2 and one line.

**Cause**. It compared the MTU only with that of jumbo frames, and did not catch the error for loopback.

**Fix**. Both are a `FAIL` with a fix, in a whole report. So is an `--mtu` above the interface's.

**Cost**. None.

**Test**. `launch.one_machine.Commands` (`test_doctor_fails_on_a_network_that_carries_no_job`).
