# Before the first attempt, both twins may give way

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Two launchers of one node rank were cut off, and came back together. Both exited with "another launcher has already joined", and
the job failed for want of that node.

**Cause.** Before a run, each launcher keeps the twin that it heard first, and one refusal ends a twin.

**Fix.** No launcher refuses a twin. The two hear each other, and one order says which of them leaves.

**Cost.** None.

**Test.** `restart.twins.Rivals`. It is a race, and showed in four runs of six.
