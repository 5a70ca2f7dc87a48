# SIGTERM cancelled a run whose last checkpoint gave it a restart back

**Found by** an independent tester (a model).

**How it showed.** With the last restart in use, one launcher got SIGTERM. The model answered with a checkpoint of a higher step, which ended with the launchers.

**Cause.** The launcher chose between a shutdown and a cancellation as the signal came.

**Fix.** While its ranks run, it takes the signal for a shutdown. It cancels the run once they are gone, if no restart is left then.

**Cost.** None.

**Test.** `restart.shutdowns.LastRestart`.
