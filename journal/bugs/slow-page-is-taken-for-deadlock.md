# A slow page was taken for a deadlock

**Found by** an independent tester (a model).

**How it showed.** A team of some of each node's ranks ran an all-to-all with strides, and one page took 25 s. After 17 s the job ended with "every rank waits for another".

**Cause.** The lane that waited for the page also counted the team's votes. So no rank learned that all had entered, and only such a step counted as work.

**Fix.** A rank is busy if a lane of its node has waited for memory since that rank's last look.

A review (by a model) found that this wait itself was guessed, from the lane's system call in `/proc`. Without `/proc` or a free descriptor the lane counted as stuck, and beside a held lane any wait on a futex was excused.
A lane now shows when it copies. Linux is asked only whether it is stopped.

**Cost.** Two stores for each copy.

**Tests.** `system.HeldTeller` and `unit.LateLanes`.
