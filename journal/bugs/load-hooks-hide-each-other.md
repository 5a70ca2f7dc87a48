# `liblandfall_mpi` and `liblandfall_shmem` hid each other's hook for new libraries

**Found by** an independent tester (a model), part: the latest OpenSHMEM fixes.

**How it showed.** With `liblandfall_shmem` first, a probe found a call that the MPI lacks, and the job failed. With `liblandfall_mpi`
first, a plugin's `MADV_DONTNEED` left a static array as it was.

**Cause.** Since [the fix for later libraries](shmem-madvise-does-not-clear-statics.md) both define `__gmon_start__`, and the loader binds the first.

**Fix.** Either one runs the work of both, which it finds in the symbol tables of all that is loaded.

**Tried and failed.** Weak symbols. They stay null if a module brings `liblandfall_mpi` later, and its probe found a missing call.

**Cost.** Each library exports one more name. The tester also saw that a library from `dlmopen` is never followed, which the manual now says.

**Test.** `mpi.found_calls.behind_shmem`, its twin under MPICH,
`shmem.a_later_module_finds_no_missing_call` and `shmem.a_later_library_drops_statics_under_the_preload`.
