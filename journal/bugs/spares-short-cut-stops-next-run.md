# A spare that missed the end of a run stopped the next one

**Found by** an independent tester (a model), part: operator.

**How it showed.** The idle spare alone was cut off for 1.9 s as a job ended. It stayed, and the next run took it
for a job under way and never started.

**Cause.** A launcher that had succeeded waited only 2 s for its last message to go out, which is less than TCP's
back-off after such a cut.

**Fix.** Members go on calling until every launcher of the run knows of the success, is gone, or has been silent
for `--silence` and 2 s more. After a longer cut the spare still holds up a next run with the same command line
and folder, which then fails without running.

**Cost.** A job whose spare falls silent just at its end exits up to 5 s later.

**Test.** `restart.machines.CutSpares`.
