# Joining hung if a plugin's constructor waited for the thread that joined

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed.** The constructor started a thread that called `lf_join`, and waited for it for ever. No release had it.

**Cause.** [The fix for large thread-local data](large-tls-overflows-library-threads.md) called `dlsym` in each join, which takes the loader's lock.

**Fix.** The symbol is looked up as the library loads.

**Cost.** None.

**Test.** `system.Deadlock.NorAHang`.
