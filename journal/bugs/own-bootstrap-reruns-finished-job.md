# The launcher did not see a job that had a Bootstrap of its own

**Found by** an independent tester (a model), part: operator.

**How it showed.** Such a job ran again after all its ranks had left. After an earlier `Job()` it was not
restarted. Its survivors were ended after 0.1 s, as if they had never joined.

**Cause.** Only the launcher's own `Bootstrap` told `Outcome` of joining and leaving.

**Fix.** Each Job's `Registration` tells it too, with or without restarts.

**Tried and failed.** At first both counted towards "exited without leaving". But a program may keep a job that it
lets fail out of the exit status by its own `Bootstrap`, as the system tests do, and `shmem_global_exit(0)` leaves
through the `Bootstrap` alone. So the two are counted apart.

**Cost.** Under `landfall run`, each rank sends its launcher three messages for a `Job`, now also without restarts.

**Test.** `restart.checkpoints.OwnBootstraps`.
