# A growth barred machines that were sound

**Found by** an independent tester (a model).

**How it showed.** Two machines returned for one place, and at the next loss the job shrank beside the other. A job that had shrunk for a dead link stayed small for ten minutes after it was mended.

**Cause.** A plan barred every invited machine that it did not take. And node 0 invited all that it reached itself.

**Fix.** A plan that has all nodes bars none. Node 0 also heeds what the machine's own probes have found. A plan that would leave an invited machine out first waits 3 s, since that may only be slow to be heard.

**Not covered.** A follower probes only the coordinators, so it is still invited and barred if its link to another follower is dead.

**Cost.** None.

**Test.** `restart.sizes.Spares` and `DeadLinks`, and `restart.Growth.*`.
