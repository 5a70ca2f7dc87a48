# The making of a transpose fails on some ranks only

**Found by** independent testers (models).

**How it showed.** One rank got `out_of_memory` or `invalid_argument` from `plan_transpose`, and called again. The job ended as a deadlock. In another job a rank died in that call, which then failed in its row and succeeded in the others, all with an agreed verdict.

**Cause.** The call made two steps of the whole team, and only then the plan, in the team of its row.

**Fix.** A rank drafts its plan, with all checks and memory, before the first step. The call ends in a barrier of the whole team. A rank that stores its cells in another order than the first must draft again after the agreement. A refusal there, or in the last step of a halo's making, ends the job with its reason, as in other calls of several steps.

**Cost.** One barrier for each transpose that is made.

**Tests.** `Grids.ATransposeThatOneRankIsRefusedCanBeMadeAgain` and `Grids.TheMakingOfATransposeEndsInAStepOfTheWholeTeam`.
