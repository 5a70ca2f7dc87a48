# `return 5` with a plan in scope gave status 1

**Found by** an independent tester (a model), part: fixes to launching and the tools.

**How it showed.** The launcher blamed another rank, in every run.

**Cause.** The plan is destroyed before the `Job`. The others got `mismatch` from its farewell, and aborted first.

**Fix.** An abort that quotes that mismatch is reported as the fault of the rank that destroyed the plan.

**Cost.** If that rank exits with 0, the job's status is 1, not the aborting rank's.

**Test.** `launch.whole_jobs.EarlyReturn`.
