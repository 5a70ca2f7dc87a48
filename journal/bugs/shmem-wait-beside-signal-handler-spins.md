# A wait in a PE that catches a signal took 6% of a core

**Found by** an independent tester (a model), as a lead, part: the latest OpenSHMEM fixes. 0.4.0 does not have it.

**How it showed.** With a handler for `SIGTERM`, a long `shmem_wait_until` took 5.8% of a core, and 0.4% without.

**Cause.** Such a wait [began anew](shmem-wait-for-signal-taken-for-deadlock.md) every 10 ms, and each new wait spins at first.

**Fix.** It begins anew once a second. The search for deadlocks takes a rank for still only after 1.5 s or more in the same wait.

**Cost.** Such a wait still takes a little more than another.

**Test.** `shmem.a_wait_that_a_signal_may_end_sleeps`.
