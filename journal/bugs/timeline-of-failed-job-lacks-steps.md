# The timeline of an interrupted job or a crashed rank lacked its steps

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. After SIGTERM the timeline of 90 steps was empty. After a crash, `summary` left the rank
out without a word.

**Cause**. A rank kept up to 64 KiB of events until it left or got an error.

**Fix**. Each step goes to a writer thread as it ends, and the call waits for that write, without the rank's
lock, unless the disk's last write took over 1 ms. `summary` names the ranks of which it has no steps.

**Tried and failed**. Writing from the progress thread was proposed and not built: a stalled disk would stop
the rank's heartbeat.

**Cost**. With `--timeline`, a thread, and a write and two wake-ups for each step. On a slow disk a crash
still loses the steps that had not reached it.
On a busy machine the median barrier of two nodes went from 17 µs to between 33 and 240 µs with `--timeline`.

**Test**. `fit.timeline.Records` (`test_the_steps_of_ranks_that_never_leave_or_get_an_error`).
