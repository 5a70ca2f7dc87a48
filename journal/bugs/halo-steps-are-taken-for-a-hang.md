# `--step-timeout` takes a model of halo steps for hung

**Found by** an independent tester (a model).

**How it showed.** A model that made a hundred halo steps a second was killed in each attempt.

**Cause.** Only steps with a vote were counted.

**Fix.** A halo's step counts too, once the program has waited for it. It costs one store.

**Test.** The job `halos` of `test_are_not_steps_nor_work_outside_the_job_nor_a_suspension`, in `tests/restart/test_pace.py`.
