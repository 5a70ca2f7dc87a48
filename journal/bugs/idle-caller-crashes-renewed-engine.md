# A silent caller of a spare endpoint crashed the engine

**Found by** an independent tester (a model), in a fix that was not yet released.

**How it showed.** With libfabric 2.6, a caller without the key held a connection through short cuts, and hung up. The engine died of SIGSEGV.

**Cause.** The gate had handed that socket to libfabric, and a renewal then closed its listener. That libfabric uses the freed listener is an inference.

**Fix.** The gate hangs up on a spare's silent callers at once. No peer calls there.

**Cost.** None.

**Test.** `fabric.Strangers`.
