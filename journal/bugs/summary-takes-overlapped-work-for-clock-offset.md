# `summary` took work between a plan's start and wait for a clock's offset

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. With a file for each machine, it listed the wrong rank as last, and said that nobody stood
out.

**Cause**. Clocks were aligned by the ends of steps, but a rank that overlaps work records the end when it
calls `wait`.

**Fix**. Only parts in which the rank was blocked for at least half of the time count. Joining always is one.

**Cost**. None.

**Test**. `fit.slow_rank.Summary` (`test_work_between_start_and_wait_is_no_difference_of_clocks`).
