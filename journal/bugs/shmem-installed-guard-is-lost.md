# A guard from `MADV_GUARD_INSTALL` is lost in a forked child and at a second `shmem_init`

**Open.** The expected failure is `known.shmem-installed-guard-is-lost`.

**Found by** the project itself, in [the fix for other guard pages](shmem-other-guard-pages-fail-init-or-fork.md).

**How it showed.** A static page with such a guard can be read there, so an overrun goes unnoticed.

**Cause.** The variables are then copied from the heap's file. The guard lies only in the page table, and `/proc/self/maps` does
not show it.

**Not tried.** The way in which the first move finds guards reads every page in, which would fill the holes of that file.
