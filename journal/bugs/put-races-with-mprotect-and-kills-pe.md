# A put that raced with its target's `mprotect` could kill that PE

**Open** for a raw system call, and where the C library's `mprotect` comes first, as when only another library links to OpenSHMEM.
[An earlier fix](static-atomic-is-lost.md) caused it. That stays, since torn words and lost atomics were worse.

**Found by** an independent tester (a model).

**How it showed.** A PE protected a static array now and then while a peer put to it, and died of `SIGSEGV`.

**Cause.** The PE's thread asks whether the page is open, and then stores to it.

**Fix.** It holds a lock across both. `liblandfall_shmem` defines `mprotect`, which takes that lock for pages of static variables.

**Not chosen.** Linux has no call that does a 64-bit atomic, or stores words whole, and reports a fault. That leaves a handler of `SIGSEGV` in every PE.
The manual promises none, and a handler that the program set later would still come first.

**Cost.** Such an `mprotect` makes three more system calls, and each access takes a free lock.

**Test.** `shmem.calls_may_race_with_mprotect`, and the expected failure `known.put-races-with-raw-mprotect`.
