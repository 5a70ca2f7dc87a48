# `until_done.sbatch` queued a finished run again for a neighbour

**Found by** an independent tester (a model).

**How it showed.** Two batch jobs used subfolders of one folder, and the shorter ran twice.

**Cause.** The script took every new claim for its own.

**Fix.** It passes over a claim that is still locked after its own step. A neighbour that has begun and stopped meanwhile, or whose lock does not reach this machine, still counts. Give each batch job its own folder, as the default does. To tell them apart, a claim would have to name its batch job. That was not built.

**Cost.** None.

**Test.** `launch.until_done.Requeues`, and `known.until-done-reruns-for-a-stopped-neighbour` for what is left.
