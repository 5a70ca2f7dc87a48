# A job was granted a checkpoint that an earlier job had replaced

**Found by** an independent tester (a model), part: operator.

**How it showed.** In `spinup && model`, the spin-up made checkpoints again after a restart. The model's restore then ended the
attempt with "no intact copy is left".

**Cause.** The launcher judged by the attempt's base, also after a newer checkpoint had taken its place.

**Fix.** The model then comes after the job that made the last checkpoint, and gets none, as the manual says.

**Cost.** Reading the change shows none.

**Test.** `restart.checkpoints.Owners`, `test_a_job_gets_none_once_an_earlier_job_has_made_a_new_one`.
