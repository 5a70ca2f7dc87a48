# A silent caller can crash an engine that renews its links

**Open.** No fix was tried. [An earlier fix](short-cuts-end-fabric-job.md) caused it.

**Found by** an independent tester (a model).

**How it shows.** Over `tcp` of libfabric 2.6, a caller without the key connects during short cuts, sends nothing and later hangs up. The engine dies of SIGSEGV. Debian's libfabric did not in 9 runs.

**Cause.** Each spare endpoint listens, and a later renewal closes it with the caller's socket pending. That libfabric then uses the freed listener is inferred.

**Test.** None, since CI lacks that libfabric.
