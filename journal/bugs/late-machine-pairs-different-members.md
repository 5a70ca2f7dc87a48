# Launchers of different ensemble members form one job

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Machine 0 came after `--startup-timeout`, when machine 1's loop had gone on to member 2. Ranks of both
members formed one job, with status 0.

**What was done.** The ways out of step that a launcher can see are closed: see
[own-token-fails-runs-after-failed-one](own-token-fails-runs-after-failed-one.md). A token for each run keeps the rest apart.

**Cause.** A launcher's first meeting took any command line, since the machines of one job may run different programs,
or have arguments and folders of their own. No launcher had a history by which to tell.

**Fix.** It has one now (`launcher/succession.cpp`). A launcher leaves a note in the temporary folder until it has seen its run
end. The next one of that session learns from it which arguments, folder, input file and variables it has changed, and tells
the others. One that still has such an old value is a run behind. It fails, and the one ahead waits, so the loops are in step
again. A value that the one behind shares with its own forerunner does not count, so a second try passes.

**Considered and not built.** Refusing any difference would stop jobs that work.

**Cost.** A small file for each session whose last run did not end. After a start that failed on one machine, a change made
on that machine alone fails the other launchers once. With restarts, the one behind fails only after `--startup-timeout`.

**Left.** See [identical-runs-mix](identical-runs-mix.md).

**Test.** `restart.runs.LateMachines`.
