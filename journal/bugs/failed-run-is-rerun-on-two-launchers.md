# Under `LANDFALL_RERUN`, an error after leaving used up the restarts

**Found by** an independent tester (a model).

**How it showed.** The result was written three times.

**Cause.** A launcher took every failure for a crash unless one of its own ranks had given up.

**Fix.** It must have seen its own rank killed, as the first failure.

**Cost.** None.

**Test.** `restart.ends.Faults`, `test_an_error_after_leaving_brings_no_restart_from_another_launcher`.
