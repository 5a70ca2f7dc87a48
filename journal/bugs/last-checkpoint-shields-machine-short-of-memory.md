# A checkpoint between `out_of_memory` and giving up sends the spare to a healthy machine

**Found by** an independent tester (a model), part: the later fixes.

**How it showed.** On `out_of_memory` a program saved its essentials and exited. The spare replaced the machine of the rank that exited
first, and the job failed. 0.4.0 never replaced the right one.

**Cause.** Any confirmed checkpoint [clears the suspicion](handled-shortage-shields-bad-machine.md).

**Open.** No fix was tried. Keeping the suspicion for exits, and dropping it for signals and lost nodes, might serve both cases.

**Test.** `known.last-checkpoint-shields-machine-short-of-memory`.
