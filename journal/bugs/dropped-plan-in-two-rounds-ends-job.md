# A dead link ends the job after a dropped plan whose vote has two rounds

**Open.** It is what [that fix](lost-vote-for-dropped-plan-ends-job.md) left.

**Found by** an independent tester (a model).

**How it shows.** A link dies one way, and no call needs it. The job ends all the same.

**Cause.** By reading, the second round's vote includes that of a member which has started the plan, so it counts as needed.

**Test.** The expected failure `known.dropped-plan-in-two-rounds-ends-job`.
