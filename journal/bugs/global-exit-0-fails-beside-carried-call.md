# `shmem_global_exit(0)` gave status 1 if other PEs waited in a carried MPI call

**Found by** an independent tester (a model).

**Cause.** The preload's own job saw the PE exit. The carried call gave that to the fatal handler, and to the launcher.

**Fix.** Both first ask OpenSHMEM whether `shmem_global_exit` has ended its job. The PE then ends with that status, as it does in MPI's own calls.

**Cost.** None.

**Test.** `shmem.global_exit_0_beside_a_carried_call`, and the same with status 3.
