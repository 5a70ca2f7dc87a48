# A large `split` was refused on one rank after its first step

**Found by** an independent tester (a model).

**How it showed.** With over 128 members, the root got `out_of_memory` while the others waited in the second step. It freed memory and called again, as it may. All then got `mismatch`.

**Cause.** `split` numbered its steps itself, and so lacked the rule of all other calls of several steps: once the first has run, a refusal ends the job.

**Fix.** It is a `CompoundCall` like them.

**Cost.** None.

**Test.** `LargeSplit.IsNotRefusedAfterItsFirstStep`, in `system.LargeSplit`.
