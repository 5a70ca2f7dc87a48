# With `--port`, a preloaded program could not join a job of its own

**Found by** an independent tester (a model).

**How it showed.** `cannot bind UDP port 9000: Address already in use`.

**Cause.** Every job of a process counted its ports from the same base, and the preload's had them.

**Fix.** A job takes the first ports from the base on that no other job of its process has.

**Cost.** A firewall must pass those too. Jobs of different processes on one machine still need bases of their own.

**Test.** `shmem.fixed_ports_beside_the_preload`.
