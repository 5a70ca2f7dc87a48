# Two replaced launchers that hear each other call the checkpoint lost

**Found by** an independent tester (a model), part: restarts.

**How it showed.** Two of four machines were cut off in turn, on one side, and their launchers were started again elsewhere. The job succeeded. The
old two ended with "the checkpoint is lost", and not with "the job's outcome is unknown here".

**Cause.** `give_up_after_loss` allows that the job may have gone on only if a whole job's launchers, or all the others, have vanished.

**Fix.** A launcher says that the outcome is unknown if those that have only fallen silent hold a majority of the votes.

**Cost.** None.

**Test.** `restart.twins.ReplacedPairs`.
