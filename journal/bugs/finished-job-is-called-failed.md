# A twin that comes during a short cut makes a finished job fail

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Launcher 1 lost the management network for 2.5 s, and a second launcher 1 was started meanwhile. The ranks noticed nothing, and
finished within `--grace`. No launcher exited with 0: "the launcher of node 1 is gone".

**Cause.** The twin takes the place of a launcher that is briefly silent, so the others end the attempt. Ranks that have left the job are not run again.

**Fix.** A twin has a line of its own, so the attempt does not notice it.

**Cost.** None.

**Test.** `restart.twins.Finishers`.
