# A node that was lost as the job joined gave its error after 20 s, and blamed the firewall

**Found by** an independent tester (a model), part: the operator's tools.

**How it showed**. A launcher was killed between the last gather of start-up and the join's vote. The others were told
after 20.4 s that its node was unreachable over UDP.

**Cause**. The allowance for start-up held until the join was decided, also for an engine whose heartbeats had come.

**Fix**. A contact that has been heard gets only the silence limit. The allowance stays for an engine that has never been
heard, and for a rank that has yet to give its first beat: it may still be in the gather.

**Cost**. An engine that has been heard, and then stalls for the silence limit during the join, ends the job. It had up to 20
s.

**Test**. `unit.LeaseOfNode.AllowsForStartUpOnlyUntilAnEngineHasBeenHeard`.
