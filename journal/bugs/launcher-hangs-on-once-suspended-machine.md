# A launcher overslept on a machine that had once been suspended

**Found by** an independent tester (a model).

**How it showed.** Each deadline came late by the length of the suspensions. A time namespace stood in for those.

**Cause.** [The move to `CLOCK_BOOTTIME`](woken-node-passes-step-that-failed.md) left one deadline that Asio compared with the steady clock.

**Fix.** It gets a duration.

**Cost.** None.

**Test.** `restart.traces.EarlierSuspensions`.
