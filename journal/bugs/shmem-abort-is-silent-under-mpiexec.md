# Under `mpiexec`, an abort by the library printed no cause

**Found by** an independent tester (a model), part: bindings.

**How it showed** A PE finalized while another waited in a team's collective. The job exited with 1, and no
word.

**Cause** Every PE took an abort for another's, which that one had printed.

**Fix** The PE that is blamed prints it, unless it has already.

**Cost** None.

**Test** `shmem.finalize_strands_a_waiter` and `shmem.all_wait_for_each_other` look for the PE's own line.
