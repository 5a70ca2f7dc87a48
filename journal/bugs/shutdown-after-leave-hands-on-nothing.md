# A launcher that was shut down after its ranks had left a job handed on nothing

**Found by** an independent tester (a model).

**How it showed.** Both holders of a piece were shut down while a member of an ensemble wrote its results. Another node had gone on to the next member, so the job restarted, and its checkpoint was lost.

**Cause.** Such a launcher exited as soon as it heard a member that stays. Only an idle one looked for an heir.

**Fix.** It hands on its pieces first, as an idle one does.

A first version let the others repeat its cause, which names no machine. The simulator's judge objected (seed 554), so they add which node has dropped out.

**Cost.** It exits later, by the time of that transfer, also where no restart follows.

**Test.** `restart.Shutdowns.AfterTheRanksHaveLeftKeepTheCheckpointForARestart`.
