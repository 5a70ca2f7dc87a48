# Runs that had ended left notes in `/var/tmp`

**Found by** an independent tester (a model).

**How it showed.** Each run that had restarted left its traces on every machine, and each cancelled one its votes.

**Cause.** Any restart counted as a sign that a launcher might have missed the end. A launcher that left at SIGTERM always expected a successor.

**Fix.** A launcher that has seen the first attempt knows whether any was lost, and keeps its trace only then. A vote goes if all launchers were heard to leave with the run's end.

**Cost.** None. A killed launcher's notes must stay, and so must the others' word that its run has ended. A cancelled follower does not hear all, and leaves its vote to the next run on that port. Beside a spare, the members still left theirs in one of nine cancellations, for a cause that was not found.

**Test.** `restart.Traces.GoAfterARestartThatLostNoLauncher` and `restart.Records.GoOnlyIfAllLaunchersAreCancelled`.
