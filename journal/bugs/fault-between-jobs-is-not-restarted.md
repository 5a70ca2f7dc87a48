# A rank that dies between two jobs of a script is restarted only if the others hurry

**Open without `LANDFALL_RERUN`.** With it, as in the manual's ensemble, the user has said that a finished job may run again, and such a death brings a restart.

Ranks that have left a job, and work on through their whole grace, may be preparing the next job or writing the last
one's results. The launcher cannot tell which, and a finished job must never run again.
To let them work on until they join or exit would decide it, but ranks that wait for the dead one through a file or MPI do
neither, so the launcher would hang. Any bound on that wait is what `--grace` is.

**Found by** an independent tester (a model), part: operator.

**How it showed.** In `prepare && model`, a rank was killed while the model read its input, for longer than the grace. The job
failed with all restarts left.

**Why no sign decides it.** Take `prepare && model` and `model && convert`, each with a rank killed in the second command. Up to the end
of the grace, the launcher sees the same in both: all ranks have left a job, one has died, and the others run. It must restart the
first and must not restart the second. That a process has begun since, or has loaded the library, is true of a converter too. Only the
next join differs, and a survivor that waits for the dead rank never comes to it.

**Tried.** A restart whenever the launcher has to end a script whose program has exited. It was taken out, since it would run the model of `model && convert` twice.

**Test.** `known.fault-between-jobs-is-not-restarted`, and `restart.ends.Faults` with the setting.
