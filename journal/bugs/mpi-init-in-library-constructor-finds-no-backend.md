# `MPI_Init` in a library's constructor found no backend

**Found by** an independent tester (a model), part: clients.

**How it showed.** Under the preload every rank exited with "built for another MPI", which was false.

**Cause.** The library kept its own folder in a global. A preloaded library's constructors run after those of
the program's libraries, so that was still empty.

**Fix.** The folder is found at the first use or at load, whichever comes first, and is never destroyed. The
loader has no other global with a constructor.

**Cost.** None.

**Test.** `library_constructor`, under both MPIs.
