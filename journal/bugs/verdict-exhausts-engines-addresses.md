# Under `ulimit -v` a job without a fault failed at `leave`

**Found by** an independent tester (a model), part: fixes to the core.

**How it showed.** With 16 ranks a node that each held 128 MiB, under a limit of 1 GiB, the engine died after every rank had left.

**Cause.** The engine mapped the whole cell of each leader's slot to write its verdict. That came with a fix; no release had it.

**Fix.** That of [the lost verdict](verdict-lost-under-address-limit.md).

**Cost.** One `mmap` for each step of the verdict.

**Test.** `fit.limits.AddressSpace`, `test_the_engine_needs_no_addresses_for_its_verdict`.
