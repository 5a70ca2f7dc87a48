# `shmem_signal_wait_until` on a word that a signal handler sets was taken for a deadlock

**Found by** an independent tester (a model), by reading.

**Cause.** It did not go through the loop of [the other waits](shmem-wait-for-signal-taken-for-deadlock.md). Now it does.

**Cost.** A true deadlock in that call is not reported while its PE catches such a signal.

**Test.** `shmem.a_signal_wait_for_a_signal_is_no_deadlock`.
