# An OpenSHMEM deadlock was never found

**Found by** an independent tester (a model), part: bindings.

**How it showed** A wait or lock whose peer had finalized still ran after 40 s.

**Cause** The watcher's timed sleep counted as a thread of the program that could go on. And waits were
conditions, which might read a clock, and so are hopeless only once a rank leaves.

**Fix** The watcher has the name of the library's threads. Every wait and wait set counts as a wait for words.

**Cost** None.

**Test** `shmem.finalize_strands_a_waiter` and `shmem.all_wait_for_each_other`.
