# Launchers of different ensemble members form one job

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Machine 0 came after `--startup-timeout`, when machine 1's loop had gone on to member 2. Ranks of both
members formed one job, with status 0.

**What was done.** The ways out of step that a launcher can see are closed: see
[own-token-fails-runs-after-failed-one](own-token-fails-runs-after-failed-one.md). A token for each run keeps the rest apart.

**Cause.** A launcher's first meeting took any command line, since the machines of one job may run different programs,
or have arguments and folders of their own. No launcher had a history by which to tell.

**Fix.** It has one now (`launcher/trail.cpp`), which a note in the temporary folder hands to the session's next launcher: the runs
begun since the last job started, each with its arguments, folder, input file and variables. A launcher is behind if it has begun
fewer than another, and has the values that the other had at that count. It fails, and the one ahead waits, so the loops are in step
again. If counts and values disagree, all launchers fail, which moves no loop against another. A second try passes.

**First attempt.** It compared values alone. See [note-puts-loops-out-of-step](note-puts-loops-out-of-step.md).

**Considered and not built.** Refusing any difference would stop jobs that work.

**Cost.** A small file for each session whose last run did not succeed. After a start that failed on one machine, a change made
on that machine alone fails the other launchers once.

**Left.** See [identical-runs-mix](identical-runs-mix.md).

**Test.** `restart.runs.LateMachines`.
