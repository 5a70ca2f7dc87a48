# Under `mpiexec`, `shmem_global_exit(5)` gave status 9

**Found by** an independent tester (a model), part: fixes to launching. [An earlier
fix](mpiexec-never-returns-after-failure.md) caused it.

**How it showed** The PEs lingered for 2 s, and the first to end had the others killed.

**Cause** A status other than 0 was reported as a failure, after which `mpiexec` is made to end stuck ranks.
But every PE ends itself.

**Fix** Except under `landfall run`, every global exit counts as leaving in good order.

**Tried and failed** The same under `landfall run`, so that every launcher would exit with the status. Its line
then named another PE, it no longer restarted, and still only one launcher had the status. The others give 1,
as the manual says of any rank that fails on another machine.

**Cost** After a global exit, `mpiexec` waits for a PE that is stopped, as it did in 0.4.0.

**Test** `shmem.global_exit_under_mpiexec`.
