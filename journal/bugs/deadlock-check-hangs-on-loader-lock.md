# A slow collective hung while another thread waited inside `dlopen` or `dlclose`

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed.** A plugin's destructor joined a worker whose last call was a barrier, and another rank was late. The job never ended.

**Cause.** The search for deadlocks called `dladdr` and `dlsym`, which take the loader's lock. [The look at stacks](comm-accept-taken-for-deadlock.md)
had extended that to the main thread, and other threads had it before.

**Fix.** It names code by `dl_iterate_phdr`, whose lock is free while constructors and destructors run.

**Cost.** None.

**Test.** `system.Deadlock.NorAHang`.
