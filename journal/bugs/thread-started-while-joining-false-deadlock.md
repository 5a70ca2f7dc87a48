# A thread that began during `Job()` was overlooked by the deadlock detector

**Found by** an independent tester (a model), part: collectives.

**How it showed.** The callers waited 3 s for such a thread, which was computing, and the job was ended as a
deadlock.

**Cause.** Every thread that appeared during joining was taken for the library's, for good. Ids were never
removed either, and the set was a static that died before a global's destructor ran.

**Fix.** There is no set. The library's threads give themselves one name, as the MPI preload's watcher did,
and ThreadSanitizer's is known by its start routine. All others are the program's. By reading, a thread also
counted as waiting while it was in a hook or a handler: it now does only while it keeps looking.

**Cost.** Another sanitizer's or tool's thread that begins during joining now hides a deadlock, as one that
began earlier always did.

**Test.** `Deadlock.NotBesideAThreadThatBeganWhileJoining` and `Deadlock.NotBesideAWaiterThatIsInItsHook` in
`tests/system/`.
