# Under `ulimit -v` the engine died as it wrote its verdict

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** With 16 ranks a node that each held 128 MiB, under a limit of 1 GiB, a job without a fault failed
at `leave`. After a crash, 2 of 16 reductions succeeded on one survivor and failed on another.

**Cause.** The fix of [the long verdict](long-verdict-splits-survivors.md) had the engine write into the leaders'
slots. It mapped the whole cell of each, for good, and a cell behind a large buffer is large. No release had this.

**Fix.** The engine maps only the pages of one slot, while it writes there.

**Cost.** One `mmap` for each step of the verdict.

**Test.** `fit.limits.AddressSpace` (`test_the_engine_needs_no_addresses_for_its_verdict`).
