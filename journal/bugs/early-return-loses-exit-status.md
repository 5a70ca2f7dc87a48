# `return 5` on one rank gave status 1, and named another rank

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. In about 4 of 10 runs, a rank that returned 5 from `main` with its `Job` in scope was not
the one that the launcher named.

**Cause**. Its destructor left the job, which was a mismatch for all. Whoever aborted first was taken to be at
fault. In a team other than the world, the rank that waited in vain always aborted. And a launcher that first
heard of the failure from another ignored whom its own ranks blamed.

**Fix**. A rank whose mismatch is with a `leave` waits for the leaver's abort before it throws. An abort for a
rank that is leaving is reported as that rank's fault. The launcher notes the rank at fault also after another
launcher's word.

**Cost**. That mismatch reaches the others one round of failure agreement later.

**Test**. `launch.whole_jobs.EarlyReturn`.
