# A machine that lacked memory for the checkpoint was not the one to be replaced

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** One of eight machines had too little memory. The spare went to a healthy one, or to none, and the job failed. 0.4.0 had it too.

**Cause.** `out_of_memory` reaches all ranks, all give up at once, and the launchers blamed whichever was first.

**Fix.** Each rank tells its launcher whose lack it was, for `allocate` too. A failure in the next 10 s counts against that rank's machine.

**Cost.** Under `--max-restarts`, one message from each rank to its launcher for such an error. A failure with another cause
may then be [blamed on the wrong machine](handled-shortage-shields-bad-machine.md).

**Test.** `restart.runs.Troubles`, `test_so_is_one_that_lacks_the_memory_whoever_gives_up_first`, and `restart.runs.Allocations`.
