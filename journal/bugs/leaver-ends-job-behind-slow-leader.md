# A member that left rightly ended the job, if another's leader was slow

**Found by** an independent tester (a model), part: the record of requests.

**How it showed.** A leader had voted in a team's barrier when another of its threads took a page fault of 15 s within `put`. A member on
another node passed the barrier and left. The leader's neighbour aborted the job, and blamed the leaver (P7).

**Cause.** Once a member was leaving, a step that might be committed got four silence limits for its decision to arrive. But a rank that
beats may leave its socket unread for any time.

**Fix.** Heartbeats tell every node of such a rank, wherever it stands on the decision's way. While there is one, the step keeps two
silence limits in hand. A leaver on the waiter's own node gets no such time, since both read the same decision.

A look at the own leader alone was not built: in a vote of several rounds, the slow leader may be on a third node.

**Tried and failed.** The first fix gave that time in any overload. An independent tester (a model) showed that jitter on a long path passes
for congestion, so that a true wait had no error while other ranks went on talking.

**Cost.** A call that truly waits for a leaver on another node has no error while some rank or lane is behind with its socket, and up to
two silence limits after.

**Test.** `system.HeldUp.AsALeader`. `system.HeldUp.OnlyPutsOff` and `system.LeavingAmidJitter` hold that the true wait still ends.
