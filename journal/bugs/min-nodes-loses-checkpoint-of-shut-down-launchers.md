# With `--min-nodes`, an heir of all other members was too few to go on

**Found by** an independent tester (a model).

**How it showed.** Two of three launchers handed their pieces to the third, and returned in new containers with `--predecessor-is-dead`. All failed with "too few launchers remember the job".

**Cause.** Without votes, only a count shows that no later attempt was missed. It wanted one more witness than a smaller job could have left out.

**Fix.** If every member of the last attempt is in the plan, or has left its last word with one that is, no smaller job can have gone on from it. The count is then the same as without `--min-nodes`.

**Ruled out on paper.** To count each leaver as a witness is unsound: its successor may have run a later attempt with the members that are missing. A member that was killed leaves no last word, so the larger count still holds for it, and the manual now gives it.

**Cost.** None.

**Test.** `restart.sizes.Returns`.
