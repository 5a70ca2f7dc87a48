# Ctrl-C did not reach a rank in another process group

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. Under `landfall run -- timeout 1h ./model`, no rank got the terminal's SIGINT.

**Cause**. The launcher never passed on a terminal's SIGINT, assuming that all ranks were in its group.

**Fix**. It is passed on to each rank that is in another group.

**Cost**. None.

**Test**. `launch.one_machine.Signals` (`test_control_c_reaches_a_group_of_a_wrapper`).
