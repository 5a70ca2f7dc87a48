# A failed move was not undone if the ranks left in good order

**Found by** an independent tester (a model).

**How it showed.** The spare lacked a file. The ranks agreed on that, left and exited with 1, and a sound run was lost.

**Cause.** Ranks that had left ruled out another attempt.

**Fix.** That a move is on trial is one of the facts of `judge_end`.

**Cost.** A job that moves at its last checkpoint, and then fails at its end, fails once more on the old machine.

**Test.** `restart.pace.FailedMoves`.
