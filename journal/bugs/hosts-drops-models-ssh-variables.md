# `--hosts` dropped a model's `SSH_` variables

**Found by** an independent tester (a model).

**How it showed.** `SSH_FILE`, for the sea surface height, did not reach the ranks. The model ran on its default, with status 0.

**Cause.** Every name with that prefix counted as a login's.

**Fix.** ssh's own variables are listed by name. `SLURM` as a prefix has become `SLURM_` and `SLURMD_`.

**Cost.** None.

**Test.** `restart.deputies.Variables`.
