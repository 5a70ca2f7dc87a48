# An engine forgot a decision that another node was still waiting for

**Found by** an independent tester (a model), part: a record of calls, checked against the promises.

**How it showed.** A leader had voted in a barrier, and then read nothing for 40 s, since another of its threads took a slow
page fault within `put`. Its partner passed the barrier. A third rank then crashed, and the barrier failed on the slow leader (P6).

**Cause.** Engines forgot a decision after twelve silence limits, on the ground that no vote takes longer. That stopped being
true when a rank that beats was allowed not to read for any time.

**Fix.** Decisions do not age while heartbeats show both a node that is missing a vote and a node that is behind with a socket.
They need not be the same node, since a vote may wait for the one that would pass it on. Either mark alone holds nothing back:
a rank may wait in a barrier for hours.

**Cost.** While both marks stand, an engine keeps the last decision of every team that comes and goes, at up to 1.3 kB each.

**Test.** `unit.OldDecision.*`.
