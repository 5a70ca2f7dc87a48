# A slow `dlclose` closed libgfortran's units during their flush

**Found by** a developer (a model), by reading.

**How it showed.** A plugin's destructor took over a second, so the checkpoint gave up asking the loader for a hold. libgfortran's destructor then wrote and freed the unit that was being flushed.

**Cause.** `dl_iterate_phdr` keeps a library mapped, but does not keep its destructors from running.

**Fix.** For the time of such a flush, the library's first destructor is replaced by one that waits. That comes too late only if libgfortran's own destructor has already stalled for that second.

**Cost.** That `dlclose` waits for the flush.

**Test.** `restart.dropped.Unloading`.
