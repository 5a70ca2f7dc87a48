# A launcher that waited for others died once a script's first job had finished

**Found by** an independent tester (a model), in a fix that was not yet released.

**How it showed.** Launchers were killed in the script's second job, and started again. Another exited with "bad optional access", with all restarts left.

**Cause.** The wait for a finished job's pieces replaced the loss by another obstacle, which was then still read as a loss.

**Fix.** Only a loss is asked whether it is certain.

**Cost.** None.

**Test.** `restart.FinishedJobs.ThatAreLostLeaveLaunchersTimeToComeBack`.
