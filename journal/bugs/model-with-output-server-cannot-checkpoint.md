# A model with an output server could not checkpoint

**Found by** an independent tester (a model).

**How it showed.** Three of four MPI ranks joined. Under `--max-restarts` the first checkpoint failed in every attempt.

**Cause.** A launcher holds only checkpoints that have all of its ranks.

**Fix.** With `--checkpoint-dir` such a job leaves the launcher out, and restarts from the disk. Without one the error names that option, and the launcher is told that no restart can cure it.

**Cost.** Its checkpoints outlive an attempt only on disk. If none has reached it, the restart says so and begins afresh.

**Test.** `restart.owners.Members`, `test_a_job_of_some_ranks_restarts_from_the_disk`.
