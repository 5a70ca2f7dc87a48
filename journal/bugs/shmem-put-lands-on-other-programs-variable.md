# Two OpenSHMEM executables without a build id passed for one

**Found by** an independent tester (a model), part: leads.

**How it showed** A put to `salt` changed `heat` on the other PE, and all exited with 0.

**Cause** An executable's identity was the ends of its segments and its notes.

**Fix** Without a build id, the identity includes a hash of the code and constants.

**Cost** `shmem_init` reads all the code of such an executable. A breakpoint in only one PE of it makes that
PE look different.

**Test** `shmem.two_executables_without_build_id`, and `shmem.one_executable_without_build_id` for the other
direction.
