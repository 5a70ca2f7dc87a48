# A `--silence` above 26,970 hours ended a healthy job at once

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. With `--silence 100000h` the first step failed with "has gone unheard for 100000h".

**Cause**. The derived limits multiplied by up to 95 before they divided, which overflowed 64 bits of
nanoseconds.

**Fix**. They divide first. No other use multiplies the limit by more than 4.

**Cost**. None.

**Test**. `launch.whole_jobs.Starts` (`test_with_the_longest_silence`).
