# After `shmem_init`, `MADV_DONTNEED` did not clear a static array

**Until 0.5.0:** Only through an address from `dlsym`, or from assembly code. In a program that is built with `-pg` or loads the library
with `dlopen`, also from a library that is loaded after `shmem_init`, or through an address that was copied before. In the same cases, and where `MADV_DONTNEED` would fail, a page may lack its
first values [after a guard](shmem-removed-guard-leaves-wrong-values.md).

**Found by** an independent tester (a model), part: OpenSHMEM.

**How it showed.** The call succeeded, and the array kept its contents instead of reading as zeros.

**Cause.** The variables lie in a shared mapping, so that the engine and the node's other PEs reach them. There the
call drops only the page tables.

**Fix.** `shmem_init` redirects the references to `madvise` and `syscall` of all that is loaded. The C
library's function still runs first, so the hooks of MPI libraries see the call. The pages are then removed from the heap's file,
and initialized ones are read from the executable again. The last also holds in a forked child, where they had read as zeros.
If that cannot be done, as without `/proc` or for initialized pages that are write-protected, the call fails with `EINVAL`.

The library also exports `__gmon_start__`, which the start-up code of the program and of every library calls before its
constructors. That redirects the caller's references, and so reaches later libraries, and comes before any address is copied.
A program with `-pg` has its own, and after a `dlopen` without `RTLD_GLOBAL` nobody sees this one.

**Tried and failed.** Only the kernel sees a call from assembly code. In a prototype, a system call filter trapped calls on the
array's address. It saw them, but killed a thread that blocks signals, and a program that was started with `exec` and had an
array at the same address. It also needs `no_new_privs`, which cannot be undone.

In thought only: `dlsym` must go on giving the C library's function, since MPI libraries patch what it gives. An exported `madvise` would reach libraries that are loaded later, but miss a program that
loads this one late, and MPI libraries may patch it in place of the C library's.
`userfaultfd` reports the call, but lets the caller go on as soon as the report is read, and so before the pages
are cleared. `mlock` would make the call fail, but only within the limit on locked memory.

**Cost.** Such a call on static variables reads the process's maps. Every object's relocations are read twice more as it is loaded,
and every `syscall` passes through one more function.

**Test.** `shmem.dropped_statics_get_their_first_values`, `shmem.a_later_library_drops_statics` and `shmem.loaded_late`.

**Closed.** The variables now [stay where they are](../openshmem-statics.md), so the code that caused this is gone. The test is `shmem.madvise_by_any_route_clears_statics`.
