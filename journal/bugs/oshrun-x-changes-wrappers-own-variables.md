# `landfall-oshrun -x` changed the wrapper's own variables

**Found by** an independent tester (a model), part: bindings.

**How it showed** `-x pes=3` changed the number of PEs, and `-x PATH=...` broke the wrapper.

**Cause** The script exported each setting into its own shell. It also overwrote inherited variables of the
same names.

**Fix** Its variables are local, and the settings go to `env`.

**Cost** None.

**Test** `shmem.oshrun_passes_any_variable`.
