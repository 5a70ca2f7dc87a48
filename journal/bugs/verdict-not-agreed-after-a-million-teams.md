# No verdict was agreed after a million teams

**Found by** an independent tester (a model).

**How it showed.** After a million short-lived teams, a single crash gave "verdict not agreed" on both survivors of three nodes.

**Cause.** A node that may have forgotten the decision of a step in doubt [must not say "agreed"](../agreed-verdict.md). The Bloom filter of forgotten steps is never cleared, and by then takes nine steps in ten for forgotten.

**Fix.** The filter is asked only about a step that can be in it. Two kinds cannot:

- A step that this node has in doubt itself. Its ranks have not had its decision.
- A step that some node voted in after the newest forgotten one was decided. A question now carries a date for that: the oldest proof that the asker held before its log had the vote.

**The proof still needs no clock.** The job's clock serves only as a number that never falls on any engine. A proof of A is no greater than A's clock when A gave it. The asker held that proof before it voted,
and no node can have the decision before that vote. So A's clock was at least the question's date when A remembered the decision, if it ever did. If all that A has forgotten was remembered at a smaller reading, this step is not among it.
The end of start-up makes up proofs, which are all under the start-up limit, so no such date is sent. A question without a date is treated as before.

| Option | Why not |
|---|---|
| A filter that grows | 4 bytes a team for ever |
| Clear it when no heartbeat tells of a doubt | That brings timing into the proof. |

**Cost.** 8 bytes for each question of a job that is over 30 s old.

**Left.** A node with a full filter still says "not agreed" if another node's step has been open for over 30 s.

**Tests.** `unit.AgreedVerdict.OutlastsAMillionTeams`, and `sim.directed.dated_question`, which fails without its part.
