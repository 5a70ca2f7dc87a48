# A twin without the checkpoint shuts out the old launcher that holds it

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Launcher 1 of four was cut off and started again elsewhere. Before the restart's ranks had restored, launcher 2 was killed and
started again. The cut healed, and the old launcher 1 held the missing piece. Yet the job ended with "the checkpoint is lost".

**Cause.** Only one launcher of a node rank is heard at a time, and `AttemptAgreement::prefers` keeps the one that was in the last attempt, whatever
it holds. For the same reason a restart fails if it needs the checkpoint of one twin and the vote of the other.

**Fix.** [Both twins are heard](../hearing-twins.md). A plan takes the one with the pieces, and the other lends its vote.

**Cost.** Each twin has its own connections, and a plan may wait 3 s for the old one.

**Test.** `restart.twins.OldHolders` and `Lenders`, `restart.LentVotes`, and the planted bug `only_one_twin_is_asked`.
