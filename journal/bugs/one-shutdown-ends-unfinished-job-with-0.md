# One machine's shutdown ended an unfinished run with status 0

**Found by** an independent tester (a model).

**How it showed.** At SIGTERM the model saved, called `mark_unfinished` and left. All launchers exited with 0 at step 26 of 100, beside an idle spare.

**Cause.** Three places judged the end. The launchers took any good exit for success, the rank knew only of the mark, and node 0's writer only of its own signals.

**Fix.** `judge_end` in `checkpoint/run_end.hpp` is the one rule. A launcher notes in shared memory that it tells its ranks to end, before it signals them. The first vote of `leave` takes the worst end of all ranks, so every launcher and the folder get the same. A run that is cut short fails its attempt, and so restarts if it may.

**Not chosen.** To go by `mark_unfinished` alone would spare that model its second end. But the manual never asked for that call at a signal, and a false success is the worse error.

**Cost.** A program that answers such a signal by exiting with 0 now gives 128 + the signal. One that takes its last steps within the grace goes on from its last checkpoint once more.

**Test.** `restart.ends.Signals`. Six tests of `launch` had asserted the status 0, and now assert the new one.
