# An unnamed job whose checkpoints were lost restarted from step 0 without an error

**Found by** an independent tester (a model), before that code was released.

**How it showed.** All members were killed and started again beside a spare, and nothing had reached the folder. The restore found no checkpoint, and the job ended with 0.

**Cause.** The vote record had a hash of the last checkpoint's name, and 0 for none. The empty name has the hash 0. Earlier names were missing too.

**Fix.** The run's [trace](new-launchers-begin-afresh.md) has the set of all names.

**Cost.** None.

**Test.** `restart.LoneSpares.LetNoJobBeginAfreshThatHasHadACheckpoint`.
