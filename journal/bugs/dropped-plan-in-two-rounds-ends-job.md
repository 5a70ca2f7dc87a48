# A dead link ended the job after a dropped plan whose vote had two rounds

It is what [that fix](lost-vote-for-dropped-plan-ends-job.md) left.

**Found by** an independent tester (a model).

**How it showed.** A link died one way, and no call needed it. The job ended all the same (P7).

**Cause.** A socket told by the message alone whether a call waits at its own node. A sum of the second round includes the vote of a member that has started the plan, so it counted as needed.

**Fix.** The socket looks at its node's own vote. If that is a farewell, the sum counts as any spent vote does: unless its target says that it does not wait in that step.

**Cost.** None. No message has changed.

**Test.** `network.DroppedPlan`.
