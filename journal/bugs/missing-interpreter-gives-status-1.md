# A script without its interpreter gave status 1, not 2

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. A script with CRLF line ends gave "cannot run" and status 1, where the manual promises 2
for a program that cannot be run.

**Cause**. Only the check before the start gave 2, and a missing interpreter shows only in `exec`.

**Fix**. That error of `exec` gives 2 as well.

**Cost**. None.

**Test**. `launch.one_machine.BadInput` (`test_a_missing_interpreter_is_reported_once`).
