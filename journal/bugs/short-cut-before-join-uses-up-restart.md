# A short cut before the ranks joined used up a restart

**Found by** an independent tester (a model), part: operator.

**How it showed.** A cut of 1.85 s while the ranks worked before `Job()` failed the attempt.

**Cause.** TCP's back-off stretched the cut to the silence limit, which is also when a launcher gives up its
connection and calls again.

**Fix.** A member's silence fails an attempt only 2 s after that, which leaves time for the new call.

**Cost.** A machine that vanishes before the ranks have joined is noticed 2 s later.

**Test.** `restart.machines.Cuts`, `test_shorter_than_the_silence_cost_no_restart_before_ranks_join`.
