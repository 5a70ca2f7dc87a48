# The old value of a started atomic landed in the next allocation

**Found by** an independent tester (a model), part: leads.

**How it showed.** `old` of `start_atomic` lay in private memory that was freed before the transfer was done.
The next buffer at that place was overwritten, every time.

**Cause.** Freeing waited only for requests that the lane serves in place. The result of an atomic is copied
out later, by the rank.

**Fix.** Freeing also waits for each open request whose result the rank has yet to copy into that buffer.

**Cost.** None beyond that wait.

**Test.** `Calls.FreeingWaitsForAStartedAtomic` in `tests/system/`.
