# A shutdown ended an ensemble whose member was writing its results

**Found by** an independent tester (a model).

**How it showed.** A model that handles SIGTERM had left its job, and outlasted its grace. The run failed beside an idle spare, in spite of `LANDFALL_RERUN=on`.

**Cause.** Only a rank that died by itself counted as killed, and not one that its launcher had to end.

**Fix.** Every failure that begins after the launcher has got its signal counts so.

**Cost.** None.

**Test.** `restart.ends.Signals`.
