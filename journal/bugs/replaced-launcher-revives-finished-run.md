# A launcher that woke after its successor had finished the run took the next run into the old checkpoint

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** A paused launcher was started again elsewhere, and the run succeeded. The old one woke, and formed a job with the survivor's next
launcher, from step 9 of the finished run. The result was wrong, with status 0. 0.4.0 has it too, if the paused machine is also unplugged.

**Cause.** The survivor knew only the successor, and so missed nobody and left no last words.

**Fix.** It leaves them if a launcher was succeeded without being known to be gone. And last words stay when the next job starts, since the
sleeper may wake any number of runs later.

**Cost.** That note stays. A sleeper that wakes just as the next run's launcher of its node rank calls can have that one refused.

**Test.** `restart.machines.Sleepers`.
