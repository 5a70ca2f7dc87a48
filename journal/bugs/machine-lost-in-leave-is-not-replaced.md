# A machine that died in `leave` was not replaced

**Found by** an independent tester (a model).

**How it showed.** The other ranks left with success. No restart was tried, and that machine's result was missing.

**Cause.** A rank voted as it entered `leave`, and its vote still counted when the last rank came, however much later.

**Fix.** `leave` has two votes. The first waits for all ranks. Each then waits for the disk, and the second vote ends the job. A loss before that is an ordinary fault.

**Not chosen.** The launchers could restart whenever a member is lost near the end. But they cannot tell a silent machine that never left from one that has written its results, so a finished job would run twice.
A loss after the second vote therefore still fails the run, and `LANDFALL_RERUN=on` goes on from the disk.

**Cost.** One more vote in each `leave`. A machine that is paused beyond `--silence` while the last checkpoint is written now fails the attempt.

**Test.** `restart.ends.Faults`, `test_a_spare_steps_in_for_a_machine_that_is_lost_as_it_waits_in_leave`, and `restart.ends.FailingDisks`.
