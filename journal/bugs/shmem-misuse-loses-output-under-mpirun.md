# After a PE's misuse under `mpirun`, the others lost their output

**Found by** an independent tester (a model).

**How it showed.** Under Open MPI 5, PEs that computed were killed before they flushed their C streams. Open MPI 4 left them the time.

**Cause.** A PE that stopped awaited the others' flush only after `shmem_global_exit`.

**Fix.** Under another launcher, each PE that fails stays for a while after its exit handlers. A PE that computes flushes as soon as its watcher sees the failure.

At first any PE waited so, and another tester (a model) crashed one with a thread or an `alarm` that used destroyed objects. Now it blocks its signals, and one with threads waits before its handlers.
One that returns from `main` beside a thread does not wait.

**Cost.** Such a job ends up to 3 s later.

**Not ours to fix.** When a PE is killed, `mpiexec` sends the others SIGKILL at once, and any program loses its buffers so.

**Test.** `shmem.misuse_under_mpirun`.
