# A long `mmap` holds back the error of a PE whose static variables a lane is writing

**Open.** The job fails, as it must, and the launcher says that it had to end that rank.

**Found by** an independent tester (a model).

**How it shows.** One thread of a PE is in an `mmap` with `MAP_POPULATE`, a second maps memory too, and another PE puts to a static variable. When a third PE dies,
the first has no error until the `mmap` ends. If that outlasts `--grace`, the launcher ends it, and its C streams are not flushed. The script fails on 0.4.1 too, but in
another program 0.4.1 gave the error after 0.3 s.

**Cause.** [The lane waits for the address space](locked-address-space-ends-job.md), and the PE for the lane, since nothing may land after its error.

The same holds for the owner of [lent blocks](../copy-or-lend.md) while a lane writes them. A neighbour that reads them was held too, which [is fixed](../reader-thread.md).

**Fix, for static variables.** No lane writes them [any more](static-atomic-is-lost.md). Two more waits were behind that one. A rank shut its gate with `mprotect` though it had lent nothing,
and the search for deadlocks read memory through `/proc` beside a thread that ran. The script has since passed.

**What is left.** A rank that has lent blocks still waits. So does one that takes a page fault of its own: in a job of six PEs, the waiting thread stood in `lock_mm_and_find_vma`.

**What no library can fix,** and so stays a limit of P4. An error is the return of a call, on the caller's own thread. Linux may stop that thread in a page fault at any instruction: of the
program, of the library, or on its stack. The fault lasts until the page has come, or until the address space is free, and only a fatal signal cuts it short. No other thread can return for it.
Locking the library's pages would only move the wait to the caller's next instruction. This does not cover the library's own waits, for the gate and for a lane. Those are the open bug.

**Not tried.** A killed lane that has yet to get the lock copies nothing, so the PE need not wait for it. But the PE cannot tell that from a lane that is within its copy.
`process_mrelease` on the killed engine would take away what such a lane copies from, but only where that is private memory.

**Test.** `known.long-mmap-holds-back-error` shows the wait of a rank that has lent blocks. Its fault strikes once the `mmap` is under way, and that outlasts the test.
