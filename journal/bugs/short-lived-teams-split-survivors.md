# After many short-lived teams, one crash split the survivors

**Found by** an independent tester (a model), part: the core.

**How it showed**. Each rank had made, used and dropped 100,000 teams. After one kill, on a path of 200 ms or on crowded
cores, steps succeeded on one survivor and failed on another, and the error took 6 to over 30 s. 0.4.0 did not have this.

**Cause**. An engine remembers the last decision of each team for 36 s. On a slow network it sent them all unasked, some
20 MB to each contact, and the few that mattered were lost among them.

**Fix**. It sends at most the newest 512 unasked, and older ones when asked. It remembers nothing of a team within one node.

**Cost**. On a slow network, a decision that is not among the newest 512 takes a round trip more. Each record has a place in
a list too.

**Test**. `unit.StepHandler.AVerdictVolunteersOnlySoManyDecisions` and
`unit.ShortLivedTeams.WithinANodeLeaveNothingToRemember`.
