# A shutdown ended an ensemble if it reached a rank before its launcher

**Found by** an independent tester (a model).

**How it showed.** A rank died of SIGTERM after leaving, 20 ms before its launcher got its own. The run failed beside an idle spare, in spite of `LANDFALL_RERUN=on`.

**Cause.** Such a death counted as a kill only if the launcher had the same signal already.

**Fix.** A death of SIGTERM or SIGHUP always counts as one. SIGTERM for a rank alone still stops all restarts.

**Cost.** None.

**Test.** `restart.ends.Signals`, with SIGHUP, which needs no timing.
