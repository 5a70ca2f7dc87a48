# `Job()` failed once the main thread had ended

**Found by** an independent tester (a model), part: the core under faults.

**How it showed.** `main` started a worker and called `pthread_exit`. The worker's `Job()` could not identify
the network namespace.

**Cause.** Most of `/proc/self` belongs to the main thread, and is gone with it. The command line and the open
files, which name a checkpoint's job and flush its output, were read there too.

**Fix.** A rank reads them under `/proc/thread-self`.

**Cost.** None.

**Test.** `system.LastThread.*`, whose ranks join and save a checkpoint after the main thread has ended.
