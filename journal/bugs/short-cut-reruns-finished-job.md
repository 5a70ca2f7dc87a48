# A short cut made a finished job run again

**Found by** an independent tester (a model), part: restarts.

**How it showed.** A cut of 1.9 s while the ranks wrote their results after `leave`. All exited with 0, and
the job ran again and wrote its result twice.

**Cause.** TCP's back-off stretched the cut to the silence limit. Once ranks had left, a launcher's silence
failed the attempt.

**Fix.** A silent launcher fails an attempt only while some ranks here have yet to join, and a lost one only
until all have left. So nobody ends ranks that are writing results. Ranks that a launcher did end never count
as a success.

**Cost.** Between two jobs of one script, a lost node is acted on only when the ranks here begin to join the
next.

**Test.** `restart.machines.Cuts`, `test_while_ranks_write_their_results_repeat_nothing`.
