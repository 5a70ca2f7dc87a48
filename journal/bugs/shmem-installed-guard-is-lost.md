# A guard from `MADV_GUARD_INSTALL` was lost in a forked child and at a second `shmem_init`

**Found by** the project itself, in [the fix for other guard pages](shmem-other-guard-pages-fail-init-or-fork.md).

**How it showed.** A static page with such a guard could be read there, so an overrun went unnoticed.

**Cause.** The variables are then copied from the heap's file. The guard lies only in the page table, and `/proc/self/maps` does
not show it.

**Fix.** The `PAGEMAP_SCAN` request lists guards and reads no page in, so the holes of that file stay. They are installed again
on the copy.

**Cost.** Each fork walks the variables' page tables once more. The process must be able to open its `pagemap` in `/proc`.

**Test.** `shmem.statics_may_have_installed_guards`.
