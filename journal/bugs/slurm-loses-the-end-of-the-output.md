# In a Slurm allocation, the end of the output was lost

**Found by** an independent tester (a model).

**How it showed.** With no fault, `landfall run -- seq 3000000 > file` lost megabytes in 3 runs of 10, two of them with status 0. A sound host was called lost.

**Cause.** The deputy exited once its last frame was in the pipe. Slurm then closed a socket with beats unread, which reset it and dropped what was under way.
srun also gives up on output 60 s after its task has ended.

**Fix.** The deputy stays until the command has acknowledged all its output and its status, or is lost.

**Cost.** None.

**Test.** `restart.deputies.Receipts`.
