# A dead link that no call needed ended the job, after 256 other teams

**Found by** an independent tester (a model), part: the latest fixes.

**How it showed.** A link lost only the acknowledgment of a vote, and both ends dropped that team. The sender then used 300 short-lived
teams over another link, and the job ended for the dead one (P7).

**Cause.** Such a vote is [spent](unacknowledged-vote-of-finished-step-ends-job.md) only if its sender has decided the step. Of the teams
and plans that are gone, it remembered 256.

**Fix.** A rank keeps a team or plan until the steps that it has voted in are decided. So its own vote in one that is gone is of a decided
step. A peer that misses the vote still says so, and that makes it needed.

**Cost.** None.

**Test.** `unit.StepHandler.AVoteStaysDecidedHoweverManyTeamsFollow`.
