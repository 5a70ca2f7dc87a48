# Two jobs that start together could both pass the check of free memory

**Found by** a developer (a model), by reading, before 0.4.0.

**Cause.** Free memory was read once, before the heap was reserved.

**Fix.** None was left to make. Since 0.4.0 a rank looks again after each small part that it reserves, whoever its
rivals are. On real processes in a control group, one or both jobs are refused, and none is killed. The note in
[linux-assumptions.md](../linux-assumptions.md) was out of date.

**Cost.** None, as nothing was changed.

**Test.** `fit.limits.RealControlGroup`, `test_so_are_jobs_that_start_together_and_fit_only_alone`.
