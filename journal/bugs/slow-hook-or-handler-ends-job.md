# A hook or signal handler of over 5 s ended a healthy job

**Found by** an independent tester (a model), part: collectives.

**How it showed.** A thread ran one while it waited in a call. The peers blamed a dead link.

**Cause.** The progress thread left the socket to any waiter that seemed to doze, and that one was away. A
handler can also interrupt a thread that holds the rank's lock.

**Fix.** The progress thread takes over when no waiter has made a pass for 350 ms. Where the lock itself is
held, the engine now counts a rank that beats but does not read as overloaded for as long as that lasts, and
not for 1.5 s only. Lanes keep that limit.

**Cost.** While a rank is held up under its lock, no link is taken for dead. Crashes, pauses and cuts of nodes
are found as before, since the lease does not depend on overload.

**Test.** `HeldUp.*` in `tests/system/`.
