# A restart while the disk was unmounted ended its use for good

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed.** Once the disk was back, the job said that a later job had taken over, and wrote nothing more.

**Cause.** The restart made its claim on the bare mount point. The real disk had another claim under that number, and the writer did not look whose.

**Fix.** If the newest claim is an earlier attempt's of its own run, the writer ends. The ranks replace it as they would a killed one, and the new one claims the folder
as a restart does. Claiming again within one writer would have meant resetting its lease, its keys and all that it counts.
A woken writer that finds a later attempt of its run now says `a restart of this run has taken over`, where it blamed a later job.

**Cost.** None.

**Test.** `restart.upkeep.Remounts`, and `OneWriter.DoesNotTakeARestartOfItsRunForAnotherJob`.
