# Under `mpiexec`, survivors that were exiting lost their buffered files

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** Four ranks handled their error, wrote a file each and returned from `main`. Three files were empty.

**Cause.** [An earlier fix](mpiexec-never-returns-after-failure.md) holds a failed rank for 2 s in a destructor, before
the C library flushes. The first to wake has the others killed. No release had this.

**Fix.** The wait comes after all destructors, libgfortran's too, and flushes every stream first.

**Cost.** None.

**Test.** `launch.other_launchers.Mpich` (`test_survivors_that_exit_keep_what_they_wrote`).
