# Launchers of different ensemble members form one job

**Open.** A launcher's first meeting takes any command line. The same two lines are right for a job whose machines run
different programs, or have arguments or folders of their own, and no launcher has a history by which to tell. To refuse
them would stop jobs that work.

**Found by** a developer (a model), by reading, and then shown on real processes.

**How it showed.** Machine 0 came after `--startup-timeout`, when machine 1's loop had gone on to member 2. Ranks of both
members formed one job, with status 0.

**What was done.** The ways out of step that a launcher can see are closed: see
[own-token-fails-runs-after-failed-one](own-token-fails-runs-after-failed-one.md). A token for each run keeps the rest apart.

**Test.** `known.late-machine-pairs-different-members`.
