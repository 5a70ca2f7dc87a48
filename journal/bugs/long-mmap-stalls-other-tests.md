# The script of the long mmap stalled the tests beside it

**Found by** repeats of the tests under load.

**How it showed.** Three tests of `launch.rendezvous.Suspensions` failed within one minute, in two checkouts, with a rank or node that was late. They passed before and after.

**Cause.** The launch tests find their processes by reading every `/proc/PID/environ`. That waits for a process's `mmap`, and `known.long-mmap-holds-back-error` makes one on purpose.
A read of that process's `cmdline` took 10.9 s, where the tests' jobs have 8 s to start. The class failed once more when the script was next run beside it.

**Fix.** That script has the machine to itself.

**Cost.** CI takes about 15 s longer.

**Test.** None: it is the order of the tests.
