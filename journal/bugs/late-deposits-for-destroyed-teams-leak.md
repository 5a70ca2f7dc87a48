# Deposits that came after their team was destroyed were kept for good

**Found by** an independent tester (a model), part: the deposits.

**How it showed.** A job that destroyed 300 teams at a time grew by 1.45 MB in 1,000 rounds.

**Cause.** A rank remembers only the last 256 teams that it has destroyed, and kept a message for any other as early. Late messages were rare until
[deposits](hidden-queue.md) came.

**Fix.** A deposit or receipt follows its receiver's own vote, so it is kept only for a step that is open.

**Cost.** None.

**Test.** `unit.StepHandler.KeepsNoDepositForATeamThatIsLongGone`.
