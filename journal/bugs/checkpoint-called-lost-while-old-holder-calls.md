# A twin without the checkpoint shuts out the old launcher that holds it

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Launcher 1 of four was cut off and started again elsewhere. Before the restart's ranks had restored, launcher 2 was killed and
started again. The cut healed, and the old launcher 1 held the missing piece. Yet the job ended with "the checkpoint is lost".

**Cause.** Only one launcher of a node rank is heard at a time, and `AttemptAgreement::prefers` keeps the one that was in the last attempt, whatever
it holds. For the same reason a restart fails if it needs the checkpoint of one twin and the vote of the other.

**Open.** To prefer the holder would lose the restarts that need the other's vote. A cure has to let a launcher serve its pieces without being heard as a member.

**Test.** `restart.known_twins.OldHolders` shows the first form.
