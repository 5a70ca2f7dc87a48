# SIGINT for a spare ended the job between attempts

**Found by** an independent tester (a model), part: restarts.

**How it showed.** A spare was interrupted while the members were ending a failed attempt. They all gave up,
with restarts left.

**Cause.** A launcher counted as a spare only while it heard a member whose ranks ran.

**Fix.** It is one if it was no member of the newest attempt that it knows. The others also ignore an
interrupt from such a launcher.

**Cost.** None.

**Test.** `restart.runs.Troubles`, `test_a_spare_that_is_interrupted_between_attempts_leaves_alone`.
