# Runs named `run$r.$HOSTNAME` mixed on hosts `n1` and `n2`

**Found by** an independent tester (a model), part: the launcher's fixes.

**How it showed.** A late machine formed one job with the other's next run, with status 0. 0.4.0 did so with any host names.

**Cause.** The host's name was [left out](identical-runs-mix.md) wherever it stood, also within `run1`, so the two values still differed.

**Fix.** Values are also compared with the name left out only where no letter or digit adjoins it.

**Cost.** A value that has the host's name as a word adds further hashes to the note, and to what launchers send as they
meet.

**Test.** `launch.Trail.SeesThroughAMachinesOwnNames`.
